package lab

import (
	"cmp"
	"fmt"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

// The memory model. journal/lab-scale.md has its calibration.
const (
	// processBytes is the private memory of a daemon without routes and keys.
	processBytes = 8 << 20
	// What each signing router of the federation adds to a cache or replica, and to another signing router.
	repositoryBytesPerSigner = 36 << 10
	viewBytesPerSigner       = 7 << 10
	// lightweightBytes is the mean cost of a lightweight node to its supervisor.
	lightweightBytes = 3 << 20
	hostedCABytes    = 512 << 10
	// signingBytes is a signing router's additional cost of views and verification tables.
	signingBytes = 16 << 20
	// bytesPerPrefix is a router's cost of one prefix over all its peers.
	bytesPerPrefix = 45
	// bytesPerSignedRoute is the additional cost of each signed route that a router receives.
	bytesPerSignedRoute = 500
	// bytesPerPackedRoute is the same for an aged table of full sets.
	bytesPerPackedRoute = 100
)

// estimateRouteBytes returns the cost of a signed route in the format of a lab.
func estimateRouteBytes(m *inventory.Inventory) int64 {
	if m.SignatureFormat != string(model.FormatPacked) {
		return bytesPerSignedRoute
	}
	return bytesPerPackedRoute + bytesPerSignedRoute/int64(cmp.Or(m.MaxSetSize, packed.MaxSetSize))
}

func estimateRouterBytes(isSigning bool, prefixCount, signedRouteCount int, routeBytes int64) int64 {
	estimate := int64(prefixCount) * bytesPerPrefix
	if isSigning {
		estimate += signingBytes + int64(signedRouteCount)*routeBytes
	}
	return estimate
}

// EstimateMemory returns the bytes that nodes need once the lab has converged.
func EstimateMemory(m *inventory.Inventory, nodes []*inventory.Node) (estimate int64) {
	signerCount := int64(len(ListSigningRouters(m)))
	for _, node := range nodes {
		if node.HostedBy != "" {
			estimate += hostedCABytes
			continue
		}
		if node.Lightweight {
			estimate += lightweightBytes
			continue
		}
		estimate += processBytes
		if node.Role == identity.RoleCache || node.Role == identity.RoleRepo {
			estimate += signerCount * repositoryBytesPerSigner
		} else if node.Signing {
			estimate += signerCount * viewBytesPerSigner
		}
		if node.Role == identity.RoleRouter {
			estimate += estimateRouterBytes(node.Signing, m.PrefixCount, node.SignedRouteEstimate, estimateRouteBytes(m))
		}
	}
	return estimate
}

// ListSigningRouters returns the routers that use BGPsec.
func ListSigningRouters(m *inventory.Inventory) []*inventory.Node {
	return m.FilterNodes(func(node *inventory.Node) bool { return node.Signing })
}

func checkMemory(m *inventory.Inventory, nodes []*inventory.Node) error {
	availableBytes, err := usage.ReadAvailableMemory()
	if estimate := EstimateMemory(m, nodes); err == nil && estimate > availableBytes {
		return fmt.Errorf("the %d processes of this host need an estimated %s of memory, but only %s is available: "+
			"use fewer --prefixes or more --hosts, or override this check with --force", len(nodes), FormatBytes(estimate),
			FormatBytes(availableBytes))
	}
	return err
}

// FormatBytes formats an amount of memory in decimal units.
func FormatBytes(byteCount int64) string {
	if byteCount < 1e9 {
		return fmt.Sprintf("%.0f MB", float64(byteCount)/1e6)
	}
	return fmt.Sprintf("%.1f GB", float64(byteCount)/1e9)
}

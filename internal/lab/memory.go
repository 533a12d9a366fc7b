package lab

import (
	"fmt"

	"pathseal.example/pathseal/internal/identity"
	"pathseal.example/pathseal/internal/lab/manifest"
	"pathseal.example/pathseal/internal/lab/usage"
)

// The memory model. journal/lab-scale.md has its calibration.
const (
	// The private memory of a daemon without routes. Replicas, caches and signing routers hold keys.
	processBytes    = 8 << 20
	keyStorageBytes = 10 << 20
	// bytesPerPrefix is a router's cost of one prefix over all its peers, and
	// bytesPerSignedPrefix the additional cost if its routes are signed.
	bytesPerPrefix       = 65
	bytesPerSignedPrefix = 460
	// Verification tables and batch buffers grow with the signed prefixes up to maxVerifierBytes.
	verifierBytesPerPrefix = 1000
	maxVerifierBytes       = 48 << 20
	// typicalSignedShare stands in for the share of signed routes while nodes are assigned to hosts.
	typicalSignedShare = 0.25
)

func estimateNodeBytes(node *manifest.Node, prefixCount int, signedShare float64) int64 {
	estimate := int64(processBytes)
	if node.Role == identity.RoleRouter {
		estimate += int64(prefixCount) * bytesPerPrefix
	}
	if node.Signing || node.Role == identity.RoleCache || node.Role == identity.RoleRepo {
		estimate += keyStorageBytes
	}
	if node.Signing {
		signedCount := int64(float64(prefixCount) * signedShare)
		estimate += signedCount*bytesPerSignedPrefix + min(signedCount*verifierBytesPerPrefix, maxVerifierBytes)
	}
	return estimate
}

// EstimateMemory returns the bytes that nodes need once the lab has converged.
func EstimateMemory(m *manifest.Manifest, nodes []*manifest.Node) (estimate int64) {
	signingShare := float64(len(ListSigningRouters(m))) / float64(len(m.ListNodes(identity.RoleRouter)))
	for _, node := range nodes {
		// A route is signed only if both its origin and its transit routers sign.
		estimate += estimateNodeBytes(node, m.PrefixCount, signingShare*signingShare)
	}
	return estimate
}

// ListSigningRouters returns the routers that use BGPsec.
func ListSigningRouters(m *manifest.Manifest) []*manifest.Node {
	return m.FilterNodes(func(node *manifest.Node) bool { return node.Signing })
}

func checkMemory(m *manifest.Manifest, nodes []*manifest.Node) error {
	availableBytes, err := usage.ReadAvailableMemory()
	if estimate := EstimateMemory(m, nodes); err == nil && estimate > availableBytes {
		return fmt.Errorf("the %d processes of this host need an estimated %s of memory, but only %s is available: "+
			"use fewer --prefixes or more --hosts, or override this check with --force", len(nodes), FormatBytes(estimate), FormatBytes(availableBytes))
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

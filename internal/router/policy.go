package router

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/router/policy"
)

// LOCAL_PREF carries a route's class across iBGP. Routes at or above localPrefCustomer are
// exported to every peer, and the others only to customers.
const (
	localPrefImported = 50
	localPrefProvider = 100
	localPrefPeer     = 200
	localPrefCustomer = 300
	localPrefLocal    = 400
)

var localPrefByRole = map[string]uint32{
	RoleProvider: localPrefProvider, RolePeer: localPrefPeer, RoleCustomer: localPrefCustomer,
}

// peerPolicy is the immutable, reloadable part of a peer's configuration.
type peerPolicy struct {
	*PeerConfig
	importFilter, exportFilter *policy.Filter
	prependCount               uint8
	acceptInvalidOrigins       bool
}

func newPeerPolicy(router *Config, peer *PeerConfig) (*peerPolicy, error) {
	importFilter, importErr := policy.NewFilter(peer.ImportAllow, peer.ImportDeny)
	exportFilter, exportErr := policy.NewFilter(peer.ExportAllow, peer.ExportDeny)
	return &peerPolicy{peer, importFilter, exportFilter, router.PrependCount, router.AcceptInvalidOrigins},
		cmp.Or(importErr, exportErr)
}

func (p *peerPolicy) hasSameImport(other *peerPolicy) bool {
	return p.RequireBGPsec == other.RequireBGPsec && p.acceptInvalidOrigins == other.acceptInvalidOrigins &&
		slices.Equal(p.ImportAllow, other.ImportAllow) && slices.Equal(p.ImportDeny, other.ImportDeny)
}

func (p *peerPolicy) hasSameExport(other *peerPolicy) bool {
	return p.prependCount == other.prependCount &&
		p.NextHopIPv4 == other.NextHopIPv4 && p.NextHopIPv6 == other.NextHopIPv6 &&
		slices.Equal(p.ExportAllow, other.ExportAllow) && slices.Equal(p.ExportDeny, other.ExportDeny)
}

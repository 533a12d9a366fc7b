package router

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router/policy"
)

// Values of PeerConfig.Role: what the peer is to this router.
const (
	RoleCustomer = "customer"
	RolePeer     = "peer"
	RoleProvider = "provider"
	RoleInternal = "internal"
)

var policyRoles = map[string]policy.Role{
	RoleCustomer: policy.RoleCustomer, RolePeer: policy.RolePeer, RoleProvider: policy.RoleProvider, RoleInternal: policy.RoleInternal,
}

// SessionConfig holds the peer settings that cannot change without a new session.
type SessionConfig struct {
	// Name identifies the peer in commands and metrics. Default: `address`.
	Name string `toml:"name,omitempty"`
	// Address is `host:port`, or `[fe80::1%eth0]:179` on a link-local address. Port 0 marks a passive peer that does not listen.
	Address string `toml:"address"`
	// ASN is the peer's AS number. The router's own makes the session iBGP.
	ASN uint32 `toml:"asn"`
	// LocalAddress is the source of outbound connections and the required destination of inbound ones. Set it for iBGP between loopback
	// addresses. Default: the host of `listen`, or the kernel's choice.
	LocalAddress netip.Addr `toml:"local_address,omitempty"`
	// RouterID is required of the peer's OPEN. It tells apart peers with the same host and AS number.
	RouterID netip.Addr `toml:"router_id,omitempty"`
	// Role is what the peer is to this router: `customer`, `peer` or `provider`. Omit it for iBGP. For a route server's client it defaults to
	// `peer`.
	Role string `toml:"role,omitempty"`
	// Passive makes the router wait for the peer's connection, except after its own restart.
	Passive bool `toml:"passive,omitempty"`
	// MD5Password is the TCP-MD5 key (RFC 2385), of at most 80 bytes. Peers at one IP address, even on different links, need the same one.
	// The sysctl `net.core.optmem_max` limits the addresses with a key, to 963 at 128 KiB.
	MD5Password string `toml:"md5_password,omitempty"`
	// RouteServer marks a transparent route server (RFC 7947), whose paths need not start with its AS number.
	RouteServer bool `toml:"route_server,omitempty"`
	// RouteServerClient makes the router the peer's route server.
	RouteServerClient bool `toml:"route_server_client,omitempty"`
	// SkipRoleCheck turns off RFC 9234, for a peer whose view of the relationship differs from `role`.
	SkipRoleCheck bool `toml:"skip_role_check,omitempty"`
	// GTSMHops drops packets from more than this many hops away (RFC 5082). 1 is a directly connected peer. Peers at one IP address need the
	// same value.
	GTSMHops uint8 `toml:"gtsm_hops,omitempty"`
	// BFD enables single-hop BFD (RFC 5881). It excludes `multihop`.
	BFD bool `toml:"bfd,omitempty"`
	// BFDInterval is the interval of BFD packets, 10 ms to 1 minute. The slower side's value applies.
	BFDInterval config.Duration `toml:"bfd_interval,omitempty"`
	// BFDMultiplier is the number of missed BFD packets that ends the session.
	BFDMultiplier uint8 `toml:"bfd_multiplier,omitempty"`
	// Multihop treats a peer on a shared link like a distant one: its next hops may be elsewhere, and the link's failure does not end the
	// session.
	Multihop bool `toml:"multihop,omitempty"`
	// isFamilyDisabled is derived from PeerConfig.Families.
	isFamilyDisabled [bgp.FamilyCount]bool
	// isRelayDisabled is derived from PeerConfig.Relay.
	isRelayDisabled bool
}

// PeerConfig is one [[peer]] or [[peer_group]] table.
type PeerConfig struct {
	SessionConfig `reload:"session"`
	// Group names the `[[peer_group]]` that gives the settings which the peer omits.
	Group string `toml:"group,omitempty"`
	// NextHopIPv4 is the next hop of the IPv4 routes sent to the peer. On an IPv6 session it defaults to an address of the session's
	// interface (another while that one is unassigned), or else to `router_id`. Default: the session's local address.
	NextHopIPv4 netip.Addr `toml:"next_hop_ipv4,omitempty"`
	// NextHopIPv6 is the same for IPv6 routes. Default: the session's local address.
	NextHopIPv6 netip.Addr `toml:"next_hop_ipv6,omitempty"`
	// AcceptInvalidASPA leaves the routes whose paths an ASPA contradicts to the import policies.
	AcceptInvalidASPA bool `toml:"accept_invalid_aspa,omitempty"`
	// RequireBGPsec refuses a session without BGPsec (RFC 8205 section 7.1), and rejects the peer's unsigned routes.
	// While either router waits for a view, a session with the relay stays up and carries no routes.
	RequireBGPsec bool `toml:"require_bgpsec,omitempty"`
	// Relay lets the router and the peer reach their caches through each other. Default: `true`.
	Relay *bool `toml:"relay,omitempty" reload:"session"`
	// MaxPrefixes closes the session above this count, also when a reload lowers it. The peer is then refused for 60 times `connect_retry`,
	// or until a reload or `peer enable`. Routes with a loop do not count.
	MaxPrefixes uint32 `toml:"max_prefixes,omitempty"`
	// Families lists the address families to offer. Default: `["ipv4", "ipv6"]`.
	Families []string `toml:"families,omitempty" reload:"session"`
	// RouteReflectorClient reflects iBGP routes to and from this peer (RFC 4456).
	RouteReflectorClient bool `toml:"route_reflector_client,omitempty"`
	// AcceptBlackhole applies the BLACKHOLE community (RFC 7999). An eBGP peer needs `import_allow` or `import_prefix_list` for it.
	AcceptBlackhole bool `toml:"accept_blackhole,omitempty"`
	// DefaultOriginate sends the peer an unsigned default route in each of its families.
	DefaultOriginate bool `toml:"default_originate,omitempty"`
	// ImportAllow lists the permitted prefixes, each as `PREFIX [ge LENGTH] [le LENGTH]`. `[]` permits nothing. Default: all, unless there is
	// an `import_prefix_list`.
	ImportAllow []string `toml:"import_allow,omitzero"`
	// ImportDeny lists prefixes that are rejected even if they are permitted.
	ImportDeny []string `toml:"import_deny,omitempty"`
	// ExportAllow is `import_allow` for the routes sent to the peer. Default: all, unless there is an `export_prefix_list`.
	ExportAllow []string `toml:"export_allow,omitzero"`
	// ExportDeny is `import_deny` for the routes sent to the peer.
	ExportDeny []string `toml:"export_deny,omitempty"`
	// ImportPrefixList names a `[[prefix_list]]` that is permitted in addition to `import_allow`.
	ImportPrefixList string `toml:"import_prefix_list,omitempty"`
	// ExportPrefixList is the same for `export_allow`.
	ExportPrefixList string `toml:"export_prefix_list,omitempty"`
	// ImportPolicies names the policies for received routes, with at most 64 rules in all.
	ImportPolicies []string `toml:"import_policies,omitempty"`
	// ExportPolicies is the same for sent routes.
	ExportPolicies []string `toml:"export_policies,omitempty"`

	compiledPolicy *policy.Peer
}

func (c *Config) validatePeers() error {
	type inboundKey struct {
		host string
		asn  uint32
	}
	library, err := policy.NewLibrary(c.PrefixLists, c.Policies)
	if err != nil {
		return err
	}
	local := policy.Neighbor{LocalASN: c.ASN, RouterID: c.RouterID, ClusterID: cmp.Or(c.ClusterID, c.RouterID)}
	if c.CustomerCommunity != "" {
		local.CustomerCommunity, err = policy.ParseCommunity(c.CustomerCommunity)
		if err != nil {
			return fmt.Errorf("customer_community: %w", err)
		}
	}
	names := map[string]bool{}
	earlierPeers := map[inboundKey][]*PeerConfig{}
	for index := range c.Peers {
		peer := &c.Peers[index]
		peer.Name = cmp.Or(peer.Name, peer.Address)
		peer.isRelayDisabled = peer.Relay != nil && !*peer.Relay
		if err := cmp.Or(peer.validate(c), peer.parseFamilies(), peer.compilePolicy(c, local, library)); err != nil {
			return peer.locateError(err, index)
		}
		if names[peer.Name] {
			return config.AtIndex(fmt.Errorf("peer %q is listed twice", peer.Name), "peer", index)
		}
		names[peer.Name] = true
		host, _, _ := net.SplitHostPort(peer.Address)
		key := inboundKey{host, peer.ASN}
		for _, other := range earlierPeers[key] {
			if !areDistinct(other.RouterID, peer.RouterID) && !areDistinct(other.LocalAddress, peer.LocalAddress) {
				err := fmt.Errorf("peers %q and %q have the same host and asn, so each needs its own router_id or local_address",
					other.Name, peer.Name)
				return config.AtIndex(err, "peer", index)
			}
		}
		earlierPeers[key] = append(earlierPeers[key], peer)
	}
	c.shareClientAddresses()
	return c.validateListenerSettings()
}

// shareClientAddresses gives the import policy of each route server client the addresses of all.
func (c *Config) shareClientAddresses() {
	addresses := policy.ClientAddresses{}
	for index := range c.Peers {
		if peer := &c.Peers[index]; peer.RouteServerClient {
			peer.compiledPolicy.Import.ClientAddresses = addresses
			speakerConfig := peer.getSpeakerConfig(c)
			if address := speakerConfig.GetLiteralAddress(); address.IsValid() {
				addresses[address] = append(addresses[address], peer.ASN)
			}
		}
	}
}

// locateError marks err as being about the peer, which has index in Config.Peers.
func (p *PeerConfig) locateError(err error, index int) error {
	label := fmt.Sprintf("peer %d (%q)", index+1, cmp.Or(p.Name, p.Address))
	if p.Group != "" {
		label += fmt.Sprintf(" in group %.80q", p.Group)
	}
	return fmt.Errorf("%s: %w", label, config.AtIndex(err, "peer", index))
}

// validateListenerSettings checks the settings of which the listener has one per address, whatever the port and zone.
func (c *Config) validateListenerSettings() error {
	earlierPeers := map[netip.Addr]*bgp.PeerConfig{}
	for index := range c.Peers {
		peer := c.Peers[index].getSpeakerConfig(c)
		address := peer.GetLiteralAddress()
		if other := earlierPeers[address]; other != nil && address.IsValid() {
			if err := peer.CheckSharedAddress(other, address); err != nil {
				return config.AtIndex(fmt.Errorf("%q and %q: %w", other.Name, peer.Name, err), "peer", index)
			}
		}
		earlierPeers[address] = &peer
	}
	return nil
}

// countMD5Keys returns the least number of TCP-MD5 keys that the listener needs.
func (c *Config) countMD5Keys() int {
	addresses := map[netip.Addr]bool{}
	for index := range c.Peers {
		peer := c.Peers[index].getSpeakerConfig(c)
		if address := peer.GetLiteralAddress(); address.IsValid() && peer.MD5Password != "" {
			addresses[address] = true
		}
	}
	return len(addresses)
}

// areDistinct reports whether both addresses are set, and differ.
func areDistinct(left, right netip.Addr) bool {
	return left.IsValid() && right.IsValid() && left != right
}

// isListeningOn reports whether the router may accept connections to address.
func (c *Config) isListeningOn(address netip.Addr) bool {
	endpoint, err := netip.ParseAddrPort(c.Listen)
	return err != nil || endpoint.Addr().IsUnspecified() || endpoint.Addr().WithZone("") == address.WithZone("")
}

func (p *PeerConfig) validate(router *Config) error {
	if p.ASN == router.ASN {
		p.Role = cmp.Or(p.Role, RoleInternal)
	}
	if p.RouteServerClient {
		p.Role = cmp.Or(p.Role, RolePeer)
	}
	if p.BFD {
		p.BFDInterval = cmp.Or(p.BFDInterval, config.Duration(300*time.Millisecond))
		p.BFDMultiplier = cmp.Or(p.BFDMultiplier, 3)
	}
	switch {
	case !p.BFD && (p.BFDInterval != 0 || p.BFDMultiplier != 0):
		return errors.New("bfd_interval and bfd_multiplier require bfd = true")
	case p.BFD && p.Multihop:
		return errors.New("bfd runs only over a single hop, so it cannot be combined with multihop")
	case p.Passive && p.LocalAddress.IsValid() && !router.isListeningOn(p.LocalAddress):
		return fmt.Errorf("local_address %v of a passive peer is not covered by listen = %q", p.LocalAddress, router.Listen)
	case p.ASN == 0:
		return errors.New("asn is required and must not be 0")
	case p.ASN == router.ASN && p.Role != RoleInternal:
		return fmt.Errorf("role %q is invalid for a peer in the router's own AS: omit it", p.Role)
	case p.ASN != router.ASN && (policyRoles[p.Role] == 0 || p.Role == RoleInternal):
		return fmt.Errorf("role %q is invalid: expected customer, peer or provider", p.Role)
	case p.RouterID.Is6(), p.NextHopIPv4.Is6(), p.NextHopIPv6.Is4():
		return errors.New("router_id and next_hop_ipv4 must be IPv4 addresses, and next_hop_ipv6 an IPv6 address")
	case p.RouterID.IsUnspecified(), isUnusableNextHop(p.NextHopIPv4), isUnusableNextHop(p.NextHopIPv6):
		return errors.New("router_id must not be zero, and next_hop_ipv4 and next_hop_ipv6 must be unicast addresses without a zone")
	case p.SkipRoleCheck && p.Role == RoleInternal:
		return errors.New("skip_role_check requires a peer in another AS")
	case p.RequireBGPsec && !router.BGPsec:
		return errors.New("require_bgpsec requires bgpsec = true")
	case len(p.MD5Password) > 80:
		return errors.New("md5_password exceeds 80 bytes")
	case p.RouteReflectorClient && p.Role != RoleInternal:
		return errors.New("route_reflector_client requires a peer in the router's own AS")
	case p.RouteServerClient && (p.RouteServer || p.Role != RolePeer && p.Role != RoleCustomer):
		return errors.New("route_server_client requires a peer in another AS with the role peer or customer, and excludes route_server")
	case p.RouteServer && p.Role != RolePeer && p.Role != RoleProvider:
		return errors.New("route_server requires the role peer or provider")
	case p.AcceptBlackhole && p.Role != RoleInternal && p.ImportAllow == nil && p.ImportPrefixList == "":
		return errors.New("accept_blackhole requires import_allow or import_prefix_list, which limit what the peer can discard")
	}
	speakerConfig := p.getSpeakerConfig(router)
	return cmp.Or(daemon.ValidateAddress("address", p.Address), speakerConfig.Check())
}

func isUnusableNextHop(address netip.Addr) bool {
	return address.IsUnspecified() || address.IsMulticast() || address.Zone() != ""
}

// getSpeakerConfig returns the settings for bgp.Speaker.AddPeer.
func (s *SessionConfig) getSpeakerConfig(router *Config) bgp.PeerConfig {
	return bgp.PeerConfig{
		Name: s.Name, Address: s.Address, ASN: s.ASN, RouterID: s.RouterID, Passive: s.Passive, MD5Password: s.MD5Password,
		HoldTime: router.HoldTime.Duration(), SendHoldTime: router.SendHoldTime.Duration(), ConnectRetry: router.ConnectRetry.Duration(),
		Role: s.getLocalRole(), GTSMHops: s.GTSMHops, BFDInterval: s.BFDInterval.Duration(), BFDMultiplier: s.BFDMultiplier,
		LocalAddress: s.LocalAddress, RequiresKeepalives: router.BGPsec,
	}
}

// getLocalRole returns what this router is to the peer.
func (s *SessionConfig) getLocalRole() bgp.Role {
	switch {
	case s.SkipRoleCheck:
		return bgp.RoleNone
	case s.RouteServer:
		return bgp.RoleRouteServerClient
	case s.RouteServerClient:
		return bgp.RoleRouteServer
	}
	return map[string]bgp.Role{RoleCustomer: bgp.RoleProvider, RolePeer: bgp.RolePeer, RoleProvider: bgp.RoleCustomer}[s.Role]
}

// getFamilies returns the address families to offer.
func (s *SessionConfig) getFamilies() [bgp.FamilyCount]bool {
	return [...]bool{!s.isFamilyDisabled[bgp.IPv4], !s.isFamilyDisabled[bgp.IPv6]}
}

func (p *PeerConfig) parseFamilies() error {
	enabledCount := 0
	for family := range bgp.Family(bgp.FamilyCount) {
		isListed := slices.Contains(p.Families, family.String())
		p.isFamilyDisabled[family] = p.Families != nil && !isListed
		if isListed {
			enabledCount++
		}
	}
	if p.Families != nil && (enabledCount == 0 || enabledCount != len(p.Families)) {
		return fmt.Errorf("families %.20q is invalid: expected ipv4, ipv6 or both", p.Families)
	}
	return nil
}

func (p *PeerConfig) compilePolicy(router *Config, neighbor policy.Neighbor, library *policy.Library) error {
	neighbor.ASN = p.ASN
	neighbor.Role = policyRoles[p.Role]
	neighbor.SkipsRoleCheck, neighbor.IsRouteServerClient = p.SkipRoleCheck, p.RouteServerClient
	neighbor.IsRouteServer, neighbor.IsReflectorClient = p.RouteServer, p.RouteReflectorClient
	importFilter, importFilterErr := library.NewFilter("import", p.ImportPrefixList, p.ImportAllow, p.ImportDeny)
	exportFilter, exportFilterErr := library.NewFilter("export", p.ExportPrefixList, p.ExportAllow, p.ExportDeny)
	importChain, importChainErr := library.NewChain(p.ImportPolicies)
	exportChain, exportChainErr := library.NewChain(p.ExportPolicies)
	p.compiledPolicy = &policy.Peer{
		Neighbor: neighbor,
		Import: policy.ImportSettings{
			Filter: importFilter, Chain: importChain, RequireBGPsec: p.RequireBGPsec,
			AcceptInvalidOrigins: router.AcceptInvalidOrigins, AcceptBlackhole: p.AcceptBlackhole, IsMultihop: p.Multihop,
			AcceptInvalidASPA: p.AcceptInvalidASPA,
		},
		Export: policy.ExportSettings{
			Filter: exportFilter, Chain: exportChain, PrependCount: router.PrependCount,
			NextHops: [...]netip.Addr{p.NextHopIPv4, p.NextHopIPv6}, OriginatesDefault: p.DefaultOriginate,
		},
	}
	return cmp.Or(importFilterErr, exportFilterErr,
		config.AtKey(cmp.Or(importChainErr, p.compiledPolicy.CheckImportRules()), "import_policies"),
		config.AtKey(cmp.Or(exportChainErr, p.compiledPolicy.CheckExportRules()), "export_policies"))
}

// GetPolicy returns the policy that Validate compiled for one of c.Peers.
func (*Config) GetPolicy(peer *PeerConfig) *policy.Peer { return peer.compiledPolicy }

// GetImporterPolicy returns the policy for the routes of an MRT file.
func (c *Config) GetImporterPolicy() *policy.Peer {
	return &policy.Peer{
		Neighbor: policy.Neighbor{LocalASN: c.ASN, Role: policy.RoleImported},
		Import:   policy.ImportSettings{AcceptInvalidOrigins: c.AcceptInvalidOrigins},
	}
}

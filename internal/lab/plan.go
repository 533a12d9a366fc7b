package lab

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/topology"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router"
)

const (
	replicaCount     = 5
	backupCacheCount = 2
	reflectorCount   = 2
	// maxNodesPerSupervisor keeps a supervisor below about 10,000 file descriptors.
	maxNodesPerSupervisor = 256
)

// plan is the layout of a lab before any file is written.
type plan struct {
	options      InitOptions
	topology     *topology.Topology
	inventory    *inventory.Inventory
	ports        *portAllocator
	connectRetry time.Duration

	hosts             []string
	isLightweight     map[uint32]bool // by ASN
	signedRouteCounts map[string]int  // by router name
	replicas          []*inventory.Node
	backups           []*inventory.Node
	hostingProcesses  []*inventory.Node
	// targets and peers hold what the configuration of each node lists.
	targets map[targetKey][]target
	peers   map[*inventory.Node][]router.PeerConfig
}

type targetKey struct {
	source *inventory.Node
	kind   inventory.ConnectionKind
}

// target is a node and the address at which one other node dials it.
type target struct{ name, address string }

func newPlan(directory string, shape *topology.Topology, options InitOptions) (*plan, error) {
	var isLightweight map[uint32]bool
	if options.Lightweight && options.HostedCAs { // The federation's two caches cannot serve every router of the largest preset.
		slices.SortStableFunc(shape.Routers, func(x, y topology.Router) int { return cmp.Compare(x.ASN, y.ASN) })
		shape.Routers = slices.CompactFunc(shape.Routers, func(x, y topology.Router) bool { return x.ASN == y.ASN })
	}
	if options.Lightweight {
		isLightweight = reduceToControlPlane(shape)
	}
	p := &plan{
		isLightweight: isLightweight, options: options, topology: shape, hosts: options.Hosts,
		inventory: &inventory.Inventory{Directory: directory, Version: inventory.Version, Relationships: shape.Relationships},
		ports:     newPortAllocator(cmp.Or(options.Ports, DefaultPorts)),
		targets:   map[targetKey][]target{},
		peers:     map[*inventory.Node][]router.PeerConfig{},
	}
	if len(p.hosts) == 0 {
		p.hosts = []string{DrawLoopbackHost()}
	}
	p.signedRouteCounts = shape.EstimateSignedRoutes()
	p.inventory.TALFile = getNetworkFile(identity.FederationASN, ca.TALFileName)
	p.chooseSettings()
	p.addFederation()
	routersByASN := map[uint32][]topology.Router{}
	for _, r := range shape.Routers {
		routersByASN[r.ASN] = append(routersByASN[r.ASN], r)
	}
	hostIndexes := p.assignHosts()
	for _, network := range shape.Networks {
		p.addNetwork(p.hosts[hostIndexes[network.ASN]], network, routersByASN[network.ASN])
	}
	p.assignFormats()
	p.addSessions()
	p.addSupervisors()
	return p, p.ports.checkCapacity()
}

func getNetworkFile(asn uint32, name string) string {
	return path.Join(inventory.GetNetworkDirectory(asn), name)
}

// addNode completes node with its addresses and file names.
func (p *plan) addNode(host string, node *inventory.Node) *inventory.Node {
	index := len(p.inventory.Nodes)
	directory := strings.Replace(node.ID, ":", "-", 1)
	if url.PathEscape(directory) != directory {
		directory = fmt.Sprintf("router.%d", index) // The router's name is not a portable file name.
	}
	getFile := func(name string) string { return path.Join("nodes", directory, name) }
	node.Lightweight = p.isLightweight[node.ASN]
	node.ConfigFile = getFile("config.toml")
	node.DataDirectory = getFile("data")
	node.LogFile = getFile("daemon.log")
	node.Host = host
	node.APIAddress = p.ports.allocateAddress(node.Host)
	switch node.Role {
	case identity.RoleRouter:
		node.ProtocolAddress = p.ports.allocateAddress(node.Host)
		node.TransitionLog = getFile("transitions.bin")
		node.RouterID = netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}).String()
	case identity.RoleCache:
		node.ProtocolAddress = p.ports.allocateAddress(node.Host)
	case identity.RoleCA:
		node.EventLog = getFile("events.jsonl")
	}
	p.inventory.Nodes = append(p.inventory.Nodes, node)
	return node
}

// connectNodes lets source dial destination, through a proxy unless the link is direct,
// and returns the address to dial.
func (p *plan) connectNodes(source, destination *inventory.Node, kind inventory.ConnectionKind) string {
	address := destination.APIAddress
	if kind == inventory.KindBGP || kind == inventory.KindRTR {
		address = destination.ProtocolAddress
	}
	address = GetDialAddress(source.Host, address)
	if source != destination && !source.Lightweight && (kind != inventory.KindBGP || !p.options.Direct) {
		connection := inventory.Connection{
			Source: source.ID, Destination: destination.ID, Kind: kind, Target: address, SourceIP: getLoopbackIP(source.Host),
		}
		if kind == inventory.KindBGP {
			// A router recognizes its peer by the host of that peer's listener, which may be an overflow host.
			listenHost, _, _ := net.SplitHostPort(source.ProtocolAddress)
			connection.SourceIP = getLoopbackIP(listenHost)
		}
		address = GetDialAddress(source.Host, p.ports.allocateAddress(source.Host))
		connection.Listen = address
		p.inventory.Connections = append(p.inventory.Connections, connection)
	}
	key := targetKey{source, kind}
	p.targets[key] = append(p.targets[key], target{destination.Name, address})
	return address
}

// connectToRepository rotates the list of replicas, because a client starts with the first.
func (p *plan) connectToRepository(source *inventory.Node, kind inventory.ConnectionKind) *inventory.Node {
	for index := range replicaCount {
		p.connectNodes(source, p.replicas[(len(p.inventory.Nodes)+index)%replicaCount], kind)
	}
	return source
}

func (p *plan) addFederation() {
	hosts := p.hosts
	if len(p.options.FederationHosts) > 0 {
		hosts = p.options.FederationHosts
	}
	for index := range replicaCount {
		p.replicas = append(p.replicas, p.addNode(hosts[index*max(len(hosts)/replicaCount, 1)%len(hosts)], &inventory.Node{
			ID: fmt.Sprintf("replica:%d", index), Role: identity.RoleRepo, Name: fmt.Sprintf("replica-%d", index),
		}))
	}
	for _, source := range p.replicas {
		for _, destination := range p.replicas {
			p.connectNodes(source, destination, inventory.KindRaft)
		}
	}
	p.connectToRepository(p.addNode(hosts[0], &inventory.Node{ID: inventory.TrustAnchorID, Role: identity.RoleCA, Name: "ta"}),
		inventory.KindPublication)
	if p.options.HostedCAs {
		p.addHostingProcesses(hosts)
	}
	for index := range backupCacheCount {
		name := fmt.Sprintf("backup-%d", index)
		host := hosts[index*(len(hosts)-1)]
		if replicaCount+index < len(p.options.FederationHosts) {
			host = hosts[replicaCount+index]
		}
		node := p.addNode(host, &inventory.Node{ID: "cache:" + name, Role: identity.RoleCache, Name: name})
		p.backups = append(p.backups, p.connectToRepository(node, inventory.KindRRDP))
	}
}

// addNetwork puts all nodes of a network on one host.
func (p *plan) addNetwork(host string, network topology.Network, routers []topology.Router) {
	m := p.inventory
	asn := network.ASN
	asnText := strconv.FormatUint(uint64(network.ASN), 10)
	first := len(m.Networks) % backupCacheCount
	caches := slices.Concat(p.backups[first:], p.backups[:first])
	m.Networks = append(m.Networks, inventory.Network{
		ASN: asn, PrefixFile: getNetworkFile(asn, "prefixes.txt"), PrefixCount: len(network.Prefixes),
	})
	var authorities []*inventory.Node
	addCA := func(name string, isStandby bool) {
		node := p.addNode(host, &inventory.Node{ID: "ca:" + name, Role: identity.RoleCA, Name: "ca-" + name, ASN: asn, Standby: isStandby})
		authorities = append(authorities, p.connectToRepository(node, inventory.KindPublication))
	}
	if slices.ContainsFunc(routers, func(r topology.Router) bool { return r.Signing }) {
		if authorities = p.addHostedCAs(asn, asnText); len(authorities) == 0 {
			addCA(asnText, false)
			if p.options.StandbyCAs {
				addCA(asnText+standbySuffix, true)
			}
		}
		if !p.options.HostedCAs || !p.isLightweight[asn] { // Thousands of caches would not fit on one machine.
			cache := p.addNode(host, &inventory.Node{ID: "cache:" + asnText, Role: identity.RoleCache, Name: "cache-" + asnText, ASN: asn})
			caches = slices.Insert(caches, 0, p.connectToRepository(cache, inventory.KindRRDP))
		}
	}
	for _, r := range routers {
		node := p.addNode(host, &inventory.Node{
			ID: "router:" + r.Name, Role: identity.RoleRouter, Name: r.Name, ASN: asn, Signing: r.Signing,
		})
		if r.Signing {
			node.SignedRouteEstimate = p.signedRouteCounts[r.Name]
			for _, destination := range caches {
				node.Caches = append(node.Caches, destination.ID)
				p.connectNodes(node, destination, inventory.KindRTR)
			}
			for _, authority := range authorities {
				if p.options.DialCAs {
					p.connectNodes(node, authority, inventory.KindActivation)
					key := targetKey{authority, inventory.KindActivation}
					p.targets[key] = append(p.targets[key], target{name: node.Name})
				} else {
					p.connectNodes(authority, node, inventory.KindActivation)
				}
			}
		}
	}
	m.Links = append(m.Links, listInternalLinks(routers, p.options.RouteReflectors)...)
}

// listInternalLinks returns the iBGP sessions of one network's routers.
func listInternalLinks(routers []topology.Router, useReflectors bool) (links []inventory.Link) {
	meshSize := len(routers)
	if useReflectors && len(routers) > reflectorCount {
		// A legacy reflector would drop the signatures, so signing routers come first.
		isSigning := func(r topology.Router) bool { return r.Signing }
		isLegacy := func(r topology.Router) bool { return !r.Signing }
		routers = append(slices.DeleteFunc(slices.Clone(routers), isLegacy), slices.DeleteFunc(slices.Clone(routers), isSigning)...)
		meshSize = reflectorCount
	}
	for index, r := range routers {
		for _, other := range routers[:min(index, meshSize)] {
			links = append(links, inventory.Link{RouterA: r.Name, RouterB: other.Name, Internal: true, ReflectorClient: index >= meshSize})
		}
	}
	return links
}

func (p *plan) addSessions() {
	m := p.inventory
	m.Links = slices.Concat(p.topology.Links, m.Links)
	roles := map[[2]uint32]string{} // what the second network is to the first
	for _, relationship := range m.Relationships {
		forward, reverse := router.RoleCustomer, router.RoleProvider
		if relationship.Peering {
			forward, reverse = router.RolePeer, router.RolePeer
		}
		roles[[2]uint32{relationship.A, relationship.B}], roles[[2]uint32{relationship.B, relationship.A}] = forward, reverse
	}
	addPeer := func(local, remote *inventory.Node, address string, isPassive, isClient bool) {
		peer := router.PeerConfig{SessionConfig: router.SessionConfig{
			Name: remote.Name, Address: address, ASN: remote.ASN, RouterID: netip.MustParseAddr(remote.RouterID),
			Role: roles[[2]uint32{local.ASN, remote.ASN}], Passive: isPassive,
		}, RouteReflectorClient: isClient}
		if !local.Signing { // A legacy router stands for another vendor's hardware.
			peer.Relay = new(false)
		}
		// A peer refuses a next hop that is its own address, as it may be behind a proxy on another loopback address.
		// It also refuses one that is a loopback address of another host, as the dialer's end of a proxied session is.
		isLoopbackPair := getLoopbackIP(local.Host) != "" && getLoopbackIP(remote.Host) != ""
		if !p.options.Direct && (isLoopbackPair || !isPassive && local.Host != remote.Host) {
			peer.NextHopIPv4 = netip.MustParseAddr(local.RouterID)
			peer.NextHopIPv6 = netip.MustParseAddr("2001:db8::" + local.RouterID)
		}
		p.peers[local] = append(p.peers[local], peer)
	}
	for _, link := range m.Links {
		dialer, listener := m.FindNode("router:"+link.RouterA), m.FindNode("router:"+link.RouterB)
		addPeer(dialer, listener, p.connectNodes(dialer, listener, inventory.KindBGP), false, false)
		dialerAddress := GetDialAddress(listener.Host, dialer.ProtocolAddress)
		if !p.options.Direct { // With the real port, a restarted listener would dial past the link's proxy.
			dialerAddress = clearPort(dialerAddress)
		}
		addPeer(listener, dialer, dialerAddress, true, link.ReflectorClient)
	}
}

func (p *plan) addSupervisors() {
	m := p.inventory
	for _, host := range slices.Concat(p.hosts, p.options.FederationHosts) {
		isLocalProcess := func(node *inventory.Node) bool { return node.Host == host && node.HostedBy == "" }
		for nodes := range slices.Chunk(m.FilterNodes(isLocalProcess), maxNodesPerSupervisor) {
			for _, node := range nodes {
				node.SupervisorIndex = len(m.Supervisors)
			}
			address := p.ports.allocateAddress(host)
			m.Supervisors = append(m.Supervisors, inventory.Supervisor{
				Host: host, Address: address, Listen: GetListenAddress(address), Directory: fmt.Sprintf("supervisors/%d", len(m.Supervisors)),
			})
		}
	}
	for _, node := range m.Nodes {
		node.SupervisorIndex = m.GetProcess(node).SupervisorIndex
	}
}

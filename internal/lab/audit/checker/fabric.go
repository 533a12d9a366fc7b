package checker

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/identity"
)

// Allowances for the time that routers take. Each grows with the routes per host.
const (
	baseSettleTime     = 10 * time.Second
	settleTimePerRoute = 2 * time.Microsecond
	baseProcessingTime = time.Second
	processingPerRoute = 200 * time.Nanosecond
	singleHostSkew     = 20 * time.Millisecond
	multiHostSkew      = 250 * time.Millisecond
)

// relation is what a neighbouring network is to a network.
type relation uint8

const (
	relationNone relation = iota
	relationCustomer
	relationPeer
	relationProvider
)

type asnPair struct{ local, neighbour uint32 }

// Fabric is the immutable topology and timing of a lab.
type Fabric struct {
	inventory *inventory.Inventory
	routers   map[string]*inventory.Node
	// routerIndexes holds each router's index in routerList.
	routerList    []*inventory.Node
	routerIndexes map[*inventory.Node]int
	replicas      []*inventory.Node
	peers         map[string][]*inventory.Node
	relations     map[asnPair]relation
	// signers and cas hold the signing routers and the CAs of each network.
	signers, cas map[uint32][]*inventory.Node
	// signedLinks holds the networks that a session between two signing routers joins.
	signedLinks map[asnPair]bool
	// reflectors holds the route reflectors of each client.
	reflectors map[*inventory.Node][]*inventory.Node

	cycle time.Duration
	// settleTime bounds how long a route change takes to reach a peer.
	settleTime time.Duration
	// processingTime bounds how long a router takes to record an input or a timer.
	processingTime time.Duration
	// clockSkew bounds the difference between two nodes' timestamps of one instant.
	clockSkew time.Duration
}

// NewFabric indexes the lab that m describes.
func NewFabric(m *inventory.Inventory) *Fabric {
	f := &Fabric{
		inventory: m, routers: map[string]*inventory.Node{}, replicas: m.ListNodes(identity.RoleRepo),
		peers: map[string][]*inventory.Node{}, relations: map[asnPair]relation{}, signedLinks: map[asnPair]bool{},
		routerIndexes: map[*inventory.Node]int{}, signers: map[uint32][]*inventory.Node{}, cas: map[uint32][]*inventory.Node{},
		reflectors: map[*inventory.Node][]*inventory.Node{}, cycle: m.Cycle.Duration(), clockSkew: singleHostSkew,
	}
	hosts := map[string]bool{}
	for _, node := range m.Nodes {
		hosts[node.Host] = true
		if node.Signing {
			f.signers[node.ASN] = append(f.signers[node.ASN], node)
		}
		switch node.Role {
		case identity.RoleRouter:
			f.routers[node.Name] = node
			f.routerIndexes[node] = len(f.routerList)
			f.routerList = append(f.routerList, node)
		case identity.RoleCA:
			f.cas[node.ASN] = append(f.cas[node.ASN], node)
		}
	}
	if len(hosts) > 1 {
		f.clockSkew = multiHostSkew
	}
	routesPerHost := time.Duration(len(f.routers) * m.PrefixCount / max(len(hosts), 1))
	f.settleTime = baseSettleTime + routesPerHost*settleTimePerRoute         //nolint:durationcheck // routesPerHost is a count.
	f.processingTime = baseProcessingTime + routesPerHost*processingPerRoute //nolint:durationcheck // routesPerHost is a count.
	for _, r := range m.Relationships {
		forward, backward := relationCustomer, relationProvider
		if r.Peering {
			forward, backward = relationPeer, relationPeer
		}
		f.relations[asnPair{r.A, r.B}], f.relations[asnPair{r.B, r.A}] = forward, backward
	}
	for _, link := range m.Links {
		a, b := f.routers[link.RouterA], f.routers[link.RouterB]
		f.peers[a.Name], f.peers[b.Name] = append(f.peers[a.Name], b), append(f.peers[b.Name], a)
		if link.ReflectorClient {
			f.reflectors[a] = append(f.reflectors[a], b)
		}
		if a.Signing && b.Signing && a.ASN != b.ASN {
			f.signedLinks[asnPair{a.ASN, b.ASN}], f.signedLinks[asnPair{b.ASN, a.ASN}] = true, true
		}
	}
	return f
}

// ListPeerNames returns the sorted names of the peers of routers. The checkers of those routers need only their Changes.
func (f *Fabric) ListPeerNames(routers []*inventory.Node) (names []string) {
	for _, router := range routers {
		for _, peer := range f.peers[router.Name] {
			names = append(names, peer.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// GetRecoveryTime returns how long after the end of a fault a BGP session can still be affected by it.
func (f *Fabric) GetRecoveryTime() time.Duration {
	return f.inventory.HoldTime.Duration() + f.settleTime
}

// getPendingTimeout returns how long a route may wait for its key or its unsigned replacement.
func (f *Fabric) getPendingTimeout() time.Duration { return f.cycle/10 + f.processingTime }

// getBurstGap returns the longest pause within a Burst.
func (f *Fabric) getBurstGap() time.Duration { return f.processingTime / 10 }

// getSkipAge returns how long a router must have been cut off before a gate may skip it as silent.
// Its last report can be somewhat older than the fault.
func (f *Fabric) getSkipAge() time.Duration {
	return max(2*f.cycle-f.cycle/5, f.inventory.HoldTime.Duration()+f.inventory.RestartTime.Duration()-f.cycle)
}

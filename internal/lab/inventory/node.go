package inventory

import (
	"strconv"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

// TrustAnchorID is the node ID of the federation's CA.
const TrustAnchorID = "ca:ta"

// Node is one daemon process, or a hosted CA.
type Node struct {
	// ID is replica:INDEX, cache:ASN, cache:backup-INDEX, ca:ASN, ca:ASN-standby, ca:ta, ca:hosted, ca:hosted-standby or router:NAME.
	ID   string        `json:"id"`
	Role identity.Role `json:"role"`
	// Name is the name in the node's TLS identity.
	Name string `json:"name"`
	// ASN is identity.FederationASN for replicas, backup caches and the trust anchor.
	ASN  uint32 `json:"asn"`
	Host string `json:"host"`
	// SupervisorIndex is an index into Inventory.Supervisors.
	SupervisorIndex int  `json:"supervisor_index"`
	Signing         bool `json:"signing,omitempty"`
	// Packed marks a router that was configured with the packed signature format.
	Packed bool `json:"packed,omitempty"`
	// Standby marks a network's second CA, which starts after the first. Either can hold the lease later.
	Standby bool `json:"standby,omitempty"`
	// HostedBy is the ID of the process that runs a hosted CA, and whose API address and log the node has.
	HostedBy string `json:"hosted_by,omitempty"`
	// Lightweight marks a node that runs inside its supervisor, without proxies, and loads only the control plane.
	Lightweight bool `json:"lightweight,omitempty"`
	// SignedRouteEstimate is about how many signed routes a router receives, for the memory estimate.
	SignedRouteEstimate int `json:"signed_route_estimate,omitempty"`
	// APIAddress is the mutual TLS API. ProtocolAddress is the BGP or RTR listener.
	// Neither crosses a proxy, so both stay reachable during a partition.
	APIAddress      string `json:"api_address"`
	ProtocolAddress string `json:"protocol_address,omitempty"`
	RouterID        string `json:"router_id,omitempty"`
	// Caches lists the node IDs of a signing router's caches in configured order.
	Caches []string `json:"caches,omitempty"`

	ConfigFile    string `json:"config_file"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
	// TransitionLog (routers) and EventLog (CAs) are outside DataDirectory and survive a wipe.
	TransitionLog string `json:"transition_log,omitempty"`
	EventLog      string `json:"event_log,omitempty"`
}

// FindNode returns the node with the given ID, or nil.
func (m *Inventory) FindNode(id string) *Node {
	m.indexOnce.Do(func() {
		m.nodesByID = make(map[string]*Node, len(m.Nodes))
		for _, node := range m.Nodes {
			m.nodesByID[node.ID] = node
		}
	})
	return m.nodesByID[id]
}

// GetProcess returns the hosting process of a hosted CA, and any other node itself.
func (m *Inventory) GetProcess(node *Node) *Node {
	if node.HostedBy != "" {
		return m.FindNode(node.HostedBy)
	}
	return node
}

// GetCommand returns the command of pathseal that runs the node.
func (n *Node) GetCommand() string {
	if n.Role == identity.RoleHostedCA {
		return string(identity.RoleCA)
	}
	return string(n.Role)
}

// GetNode is FindNode with a config.InputError for an unknown ID.
func (m *Inventory) GetNode(id string) (*Node, error) {
	if node := m.FindNode(id); node != nil {
		return node, nil
	}
	return nil, config.InputErrorf("the lab has no node %q: expected an existing replica:INDEX, cache:ASN, ca:ASN, router:NAME or as:ASN", id)
}

// GetRouter returns the router with the given name, or a config.InputError.
func (m *Inventory) GetRouter(name string) (*Node, error) {
	if node := m.FindNode("router:" + name); node != nil {
		return node, nil
	}
	return nil, config.InputErrorf("the lab has no router %q", name)
}

// GetCA returns the CA of network asn, or a config.InputError.
func (m *Inventory) GetCA(asn uint32) (*Node, error) {
	if node := m.FindNode("ca:" + strconv.FormatUint(uint64(asn), 10)); node != nil {
		return node, nil
	}
	return nil, config.InputErrorf("AS%d has no CA, because it has no signing router", asn)
}

// FilterNodes returns the nodes for which include is true, in inventory order.
func (m *Inventory) FilterNodes(include func(*Node) bool) []*Node {
	var nodes []*Node
	for _, node := range m.Nodes {
		if include(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListNodes returns the nodes of one role.
func (m *Inventory) ListNodes(role identity.Role) []*Node {
	return m.FilterNodes(func(node *Node) bool { return node.Role == role })
}

// SelectNodes resolves a node ID, or as:ASN for every node that a network runs. A fault cannot hit one hosted CA
// without the others, so its ID or that of its process selects the process and all of them.
func (m *Inventory) SelectNodes(selector string) ([]*Node, error) {
	if asnText, isNetwork := strings.CutPrefix(selector, "as:"); isNetwork {
		asn, err := strconv.ParseUint(asnText, 10, 32)
		if err == nil && m.FindNetwork(uint32(asn)) != nil {
			return m.FilterNodes(func(node *Node) bool { return node.ASN == uint32(asn) && node.HostedBy == "" }), nil
		}
	}
	node, err := m.GetNode(selector)
	if err != nil {
		return nil, err
	}
	process := m.GetProcess(node)
	return m.FilterNodes(func(other *Node) bool { return other == process || other.HostedBy == process.ID }), nil
}

// Package inventory owns the description of a lab directory: its networks, nodes and connections,
// the operator credentials that reach them, and the log of injected faults.
package inventory

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// Version is the format version of a lab directory.
const Version = 1

// FileName is the name of the inventory inside a lab directory.
const FileName = "lab.json"

// Inventory describes one lab. Every file name in it is relative to Directory, so that the
// directory can be moved or copied to another host; ResolvePath makes a name absolute.
type Inventory struct {
	// Directory is the absolute path of the lab directory.
	Directory string `json:"-"`

	Version int `json:"version"`
	// Preset is empty for a lab that was built from topology input.
	Preset       string          `json:"preset,omitempty"`
	Seed         uint64          `json:"seed"`
	Cycle        config.Duration `json:"cycle"`
	Push         bool            `json:"push"`
	PreferSigned string          `json:"prefer_signed,omitempty"`
	// SignatureFormat is packed, bgpsec or mixed, as the lab was created. Empty means bgpsec.
	SignatureFormat string `json:"signature_format,omitempty"`
	MaxSetSize      uint16 `json:"max_set_size,omitempty"`
	BatchSignatures bool   `json:"batch_signatures,omitempty"`
	// HoldTime and RestartTime are the BGP timers of every router.
	HoldTime    config.Duration `json:"hold_time"`
	RestartTime config.Duration `json:"restart_time"`
	// BFD means that every BGP session has it.
	BFD bool `json:"bfd,omitempty"`
	// ROAs reports whether the networks that have a CA issue ROAs for their prefixes.
	ROAs bool `json:"roas"`
	// SampleOneIn is the rate at which routers record prefixes with their signatures.
	SampleOneIn int `json:"sample_one_in"`
	// PrefixCount counts distinct prefixes; one with several origins counts once.
	PrefixCount int `json:"prefix_count"`
	// TALFile is the trust anchor locator.
	TALFile string `json:"tal_file"`

	Networks      []Network      `json:"networks"`
	Relationships []Relationship `json:"relationships"`
	Links         []Link         `json:"links"`
	Nodes         []*Node        `json:"nodes"`
	Supervisors   []Supervisor   `json:"supervisors"`
	Connections   []Connection   `json:"connections"`

	indexOnce    sync.Once
	nodesByID    map[string]*Node
	clientsMutex sync.Mutex
	clientsByASN map[uint32]*httpapi.Client
}

// Relationship is the business relationship of two networks.
type Relationship struct {
	// A is the provider of B, unless Peering is set.
	A       uint32 `json:"a"`
	B       uint32 `json:"b"`
	Peering bool   `json:"peering,omitempty"`
}

// Link is a BGP session between two routers, given by name. RouterA dials RouterB.
type Link struct {
	RouterA  string `json:"router_a"`
	RouterB  string `json:"router_b"`
	Internal bool   `json:"internal,omitempty"`
	// ReflectorClient means that RouterB is a route reflector and RouterA its client.
	ReflectorClient bool `json:"reflector_client,omitempty"`
}

// Supervisor is a process that runs a group of nodes and the proxies that they dial.
// A host has several when one process could not hold all their file descriptors.
type Supervisor struct {
	Host    string `json:"host"`
	Address string `json:"address"`
	Listen  string `json:"listen"`
	// Directory holds the supervisor's lock and log.
	Directory string `json:"directory"`
}

// ConnectionKind is the protocol of a Connection.
type ConnectionKind string

// The kinds of connection.
const (
	KindBGP         ConnectionKind = "bgp"         // router to router
	KindRTR         ConnectionKind = "rtr"         // router to cache
	KindRRDP        ConnectionKind = "rrdp"        // cache to replica
	KindPublication ConnectionKind = "publication" // CA to replica
	KindActivation  ConnectionKind = "activation"  // CA to router
	KindRaft        ConnectionKind = "raft"        // replica to replica
	KindRelay       ConnectionKind = "relay"       // the relay messages within a BGP connection
	KindInbound     ConnectionKind = "inbound"     // the part of a BGP connection with BFD on its listener's host
)

// Connection is a TCP proxy between two nodes, given by ID. The supervisor of Source runs it.
type Connection struct {
	Source      string         `json:"source"`
	Destination string         `json:"destination"`
	Kind        ConnectionKind `json:"kind"`
	// Listen is the address in the configuration of Source. Target is the address of Destination.
	Listen string `json:"listen"`
	Target string `json:"target"`
	// SourceIP is the address from which the proxy dials Target. If empty, the kernel chooses it.
	SourceIP string `json:"source_ip,omitempty"`
	// BFD is set if the proxy also relays BFD.
	BFD *BFDRelay `json:"bfd,omitempty"`
}

// BFDPort is the UDP port of single-hop BFD.
const BFDPort = "3784"

// BFDRelay holds UDP addresses. Datagrams to Listen go from Source, which may be empty, to Target, and replies go back.
type BFDRelay struct {
	Listen string `json:"listen"`
	Source string `json:"source,omitempty"`
	Target string `json:"target"`
}

// GetRelay returns the connection that stands for the relay messages of a BGP connection, which can be blocked alone.
func (c Connection) GetRelay() Connection {
	c.Kind, c.Listen = KindRelay, c.Listen+"/relay"
	return c
}

// ListBlockableConnections returns Connections, followed by the relay of each BGP connection.
func (m *Inventory) ListBlockableConnections() []Connection {
	connections := slices.Clone(m.Connections)
	for _, connection := range m.Connections {
		if connection.Kind == KindBGP {
			connections = append(connections, connection.GetRelay())
		}
	}
	return connections
}

// Load reads the inventory of the lab in directory. Every error is a config.InputError.
func Load(directory string) (*Inventory, error) {
	path := filepath.Join(directory, FileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, config.InputErrorf("%s is not a lab directory: it has no %s; create one with 'pathseal lab init'", directory, FileName)
	}
	m := &Inventory{}
	if err == nil {
		err = json.Unmarshal(text, m)
	}
	if err == nil && m.Version != Version {
		err = fmt.Errorf("format version %d is not supported: expected %d", m.Version, Version)
	}
	if err == nil {
		m.Directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return m, nil
}

// Save writes the inventory into its directory.
func (m *Inventory) Save() error {
	text, err := json.MarshalIndent(m, "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(m.ResolvePath(FileName), append(text, '\n'), 0o644)
}

// ResolvePath returns the absolute form of a file name from the inventory.
func (m *Inventory) ResolvePath(relativePath string) string {
	return filepath.Join(m.Directory, relativePath)
}

// ListHosts returns the lab's hosts.
func (m *Inventory) ListHosts() []string {
	var hosts []string
	for _, supervisor := range m.Supervisors {
		hosts = append(hosts, supervisor.Host)
	}
	return slices.Compact(hosts)
}

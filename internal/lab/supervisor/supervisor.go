// Package supervisor owns the processes of a running lab. A supervisor starts a group of nodes,
// runs the proxies that they dial, and offers a fixed set of operations on them over mutual TLS.
// Its nodes end when it does, even if it is killed.
package supervisor

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"sync"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/proxy"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// hostThreadBudget bounds the sum of GOMAXPROCS over the routers of one host.
	hostThreadBudget = 2048
	// prefixesPerThread is the table size that justifies one more thread in a router.
	prefixesPerThread = 2500
	// Above oversubscribedRouterCount routers on a host, routers run at routerNiceness, so that
	// convergence does not starve the replicas, caches and proxies.
	oversubscribedRouterCount = 64
	routerNiceness            = 15
)

// Options extends a supervisor.
type Options struct {
	// RegisterRoutes adds operations that need the files of the supervisor's own nodes.
	RegisterRoutes func(mux *httpapi.Mux, m *inventory.Inventory, localNodes []*inventory.Node)
	// RunLightweightNode runs a node with inventory.Node.Lightweight until ctx ends.
	RunLightweightNode func(ctx context.Context, role identity.Role, configPath string) error
}

type supervisor struct {
	options         Options
	inventory       *inventory.Inventory
	index           int
	nodes           []*inventory.Node
	nodeMutexes     map[string]*sync.Mutex // serialize the operations on one node
	hostRouterCount int
	processes       *processTable
	proxies         *proxy.Set
	downtime        *downtimeLog
	statuses        statusCache
	cpu             cpuSampler
	shutDown        context.CancelFunc
}

// Run runs supervisor index of the lab in directory until ctx ends or a client stops it.
// It also stops if standard input closes before one byte has arrived: see Launch.
func Run(ctx context.Context, directory string, index int, options Options) error {
	m, err := inventory.Load(directory)
	if err != nil {
		return err
	}
	if index < 0 || index >= len(m.Supervisors) {
		return config.InputErrorf("supervisor index %d is not between 0 and %d", index, len(m.Supervisors)-1)
	}
	settings := m.Supervisors[index]
	lock, err := durable.LockDirectory(m.ResolvePath(settings.Directory))
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := os.WriteFile(getFilePath(m, index, pidFileName), []byte(strconv.Itoa(os.Getpid())), 0o644); err != nil {
		return err
	}
	credentials, err := m.LoadOperatorCredentials(identity.FederationASN)
	if err != nil {
		return err
	}

	s := &supervisor{options: options, inventory: m, index: index}
	s.processes = &processTable{launcher: installedLauncher, byID: map[string]*process{}}
	s.nodes = m.FilterNodes(func(node *inventory.Node) bool { return node.SupervisorIndex == index })
	s.nodeMutexes = map[string]*sync.Mutex{}
	for _, node := range s.nodes {
		s.nodeMutexes[node.ID] = &sync.Mutex{}
	}
	s.hostRouterCount = len(m.FilterNodes(func(node *inventory.Node) bool {
		return node.Host == settings.Host && node.Role == identity.RoleRouter && !node.Lightweight
	}))
	ctx, s.shutDown = context.WithCancel(ctx)
	defer s.shutDown()
	go s.watchOwner()
	s.proxies, err = proxy.Listen(s.listConnections())
	if err != nil {
		return err
	}
	defer s.proxies.Close()
	listener, err := host.Listen(ctx, settings.Listen)
	if err != nil {
		return err
	}
	ids := listNodeIDs(s.nodes)
	s.downtime, err = openDowntimeLog(m, index, ids)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	go s.downtime.writeHeartbeats(ctx)

	mux := httpapi.NewMux(credentials)
	s.registerRoutes(mux)
	if options.RegisterRoutes != nil {
		options.RegisterRoutes(mux, m, s.nodes)
	}
	err = httpapi.Serve(ctx, tls.NewListener(listener, credentials.NewServerConfig(true)), mux, slog.Default())
	err = errors.Join(err, s.downtime.recordShutdown())
	s.processes.terminateProcesses(ids)
	return err
}

// watchOwner stops the supervisor if the process that launched it ends without detaching it.
func (s *supervisor) watchOwner() {
	if count, _ := os.Stdin.Read(make([]byte, 1)); count == 0 {
		s.shutDown()
	}
}

func (s *supervisor) listConnections() []inventory.Connection {
	var connections []inventory.Connection
	for _, connection := range s.inventory.Connections {
		if s.inventory.FindNode(connection.Source).SupervisorIndex == s.index {
			connections = append(connections, connection)
		}
	}
	return connections
}

func (s *supervisor) startNode(node *inventory.Node) error {
	if node.Lightweight {
		s.processes.startGoroutine(node.ID, func(ctx context.Context) error {
			return s.options.RunLightweightNode(ctx, node.Role, s.inventory.ResolvePath(node.ConfigFile))
		})
		return nil
	}
	c := Command{
		Arguments:   []string{os.Args[0], node.GetCommand(), "run", "--config", s.inventory.ResolvePath(node.ConfigFile)},
		Environment: os.Environ(),
		LogPath:     s.inventory.ResolvePath(node.LogFile),
	}
	if os.Getenv("GOMAXPROCS") == "" {
		c.Environment = append(c.Environment, "GOMAXPROCS="+strconv.Itoa(s.chooseThreadCount(node)))
	}
	if node.Role == identity.RoleRouter && s.hostRouterCount > oversubscribedRouterCount {
		c.Niceness = routerNiceness
	}
	return s.processes.startProcess(node.ID, c)
}

// chooseThreadCount returns the GOMAXPROCS of node.
func (s *supervisor) chooseThreadCount(node *inventory.Node) int {
	threadCount := 0
	switch node.Role {
	case identity.RoleRouter:
		threadCount = min(hostThreadBudget/s.hostRouterCount, s.inventory.PrefixCount/prefixesPerThread)
	case identity.RoleRepo, identity.RoleHostedCA, identity.RoleCache:
		if node.Role != identity.RoleCache || node.ASN == identity.FederationASN { // Those serve every member.
			threadCount = min(len(s.inventory.Nodes)/100, 8)
		}
	}
	return min(max(threadCount, 2), runtime.GOMAXPROCS(0))
}

func listNodeIDs(nodes []*inventory.Node) []string {
	ids := make([]string, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}

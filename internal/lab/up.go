package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/router"
)

// DefaultStallTimeout is how long Up waits without any progress.
const DefaultStallTimeout = 3 * time.Minute

// cacheRefreshInterval is how often Up makes caches read the repository when push is off.
const cacheRefreshInterval = 500 * time.Millisecond

// UpOptions controls the start of a lab.
type UpOptions struct {
	// Host selects the nodes to start. It may be empty if every host is a loopback address.
	Host string
	// Force skips the memory check.
	Force bool
	// StallTimeout defaults to DefaultStallTimeout.
	StallTimeout time.Duration
	// KeepOnFailure leaves the processes running, detached, if the lab does not converge.
	KeepOnFailure bool
	// Prepare, if set, may change the files of the lab before any process starts.
	Prepare func(*inventory.Inventory) error
}

// Instance is the processes that one call of Up started. They end with the calling process
// unless Detach is called.
type Instance struct {
	inventory *inventory.Inventory
	client    *supervisor.Client
	options   UpOptions
	reporter  *progress.Reporter
	nodes     []*inventory.Node
	handles   []*supervisor.Handle
	// Status is that with which the lab has converged. A later one may show, for example, a marker in transit.
	Status Status
}

// Up starts the nodes of one host that are not running, and returns when the whole lab has
// converged. After an error, the supervisors that it started have exited with their nodes.
func Up(ctx context.Context, m *inventory.Inventory, options UpOptions, reporter *progress.Reporter) (*Instance, error) {
	nodes, err := SelectHostNodes(m, options.Host)
	if err == nil && options.Prepare != nil {
		err = options.Prepare(m)
	}
	if err != nil {
		return nil, err
	}
	instance := &Instance{inventory: m, client: supervisor.NewClient(m), options: options, reporter: reporter, nodes: nodes}
	err = instance.launchSupervisors(ctx)
	if err == nil && options.KeepOnFailure {
		err = instance.Detach()
	}
	if err == nil {
		err = instance.startNodes(ctx)
	}
	if err != nil {
		instance.Stop()
		return nil, err
	}
	return instance, nil
}

// Detach lets the processes outlive the calling process. Down stops them.
func (i *Instance) Detach() (err error) {
	for _, handle := range i.handles {
		err = errors.Join(err, handle.Detach())
	}
	i.handles = nil
	return err
}

// Stop ends the processes, unless they were detached, and waits until they have exited.
func (i *Instance) Stop() {
	i.inventory.CloseClients()
	var group sync.WaitGroup
	for _, handle := range i.handles {
		group.Go(handle.Stop)
	}
	group.Wait()
}

// SelectHostNodes returns the nodes of host, which may be empty if all nodes run on this machine.
func SelectHostNodes(m *inventory.Inventory, host string) ([]*inventory.Node, error) {
	hosts := m.ListHosts()
	isRemote := func(host string) bool { return getLoopbackIP(host) == "" }
	if host == "" && (len(hosts) == 1 || !slices.ContainsFunc(hosts, isRemote)) {
		return m.Nodes, nil
	}
	if !slices.Contains(hosts, host) {
		return nil, config.InputErrorf("--host %q is invalid: the hosts with nodes are %s", host, strings.Join(hosts, ", "))
	}
	return m.FilterNodes(func(node *inventory.Node) bool { return node.Host == host }), nil
}

func listSupervisorIndexes(nodes []*inventory.Node) (indexes []int) {
	for _, node := range nodes {
		indexes = append(indexes, node.SupervisorIndex)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (i *Instance) launchSupervisors(ctx context.Context) error {
	m := i.inventory
	indexes := slices.DeleteFunc(listSupervisorIndexes(i.nodes), func(index int) bool { return supervisor.IsRunningLocally(m, index) })
	newNodes := m.FilterNodes(func(node *inventory.Node) bool { return slices.Contains(indexes, node.SupervisorIndex) })
	if err := checkMemory(m, newNodes); err != nil && !i.options.Force {
		return err
	}
	for _, node := range newNodes {
		if err := clearProxiedPeerPorts(m, node); err != nil {
			return err
		}
	}
	for _, index := range indexes {
		handle, err := supervisor.Launch(ctx, supervisor.FindExecutable(), m, index)
		if err != nil {
			return err
		}
		i.handles = append(i.handles, handle)
	}
	return nil
}

func (i *Instance) listLocalNodes(group startGroup) []*inventory.Node {
	return slices.DeleteFunc(slices.Clone(i.nodes), func(node *inventory.Node) bool { return !group.containsNode(node) })
}

// startNodes starts each role when the roles that it depends on are ready on all hosts,
// so that no daemon spends the start of the lab in a retry interval.
func (i *Instance) startNodes(ctx context.Context) error {
	if err := i.client.RecordStartup(ctx, i.nodes...); err != nil {
		return err
	}
	for _, group := range []startGroup{
		{role: identity.RoleRepo}, {role: identity.RoleCA}, {role: identity.RoleCA, isStandby: true}, {role: identity.RoleCache},
		{role: identity.RoleRouter},
	} {
		if err := i.startGroup(ctx, group); err != nil {
			return err
		}
	}
	if err := i.waitForConvergence(ctx); err != nil {
		return err
	}
	return i.client.RecordConvergence(ctx, i.nodes...)
}

// startGroup selects nodes that start together.
type startGroup struct {
	role      identity.Role
	isStandby bool
}

func (g startGroup) containsNode(node *inventory.Node) bool {
	return node.GetCommand() == string(g.role) && node.Standby == g.isStandby
}

func (i *Instance) startGroup(ctx context.Context, group startGroup) error {
	nodeCount := len(i.inventory.FilterNodes(group.containsNode))
	if nodeCount == 0 {
		return nil
	}
	step := i.reporter.Start(fmt.Sprintf("Starting %d %s processes", nodeCount, group.role), nodeCount)
	defer step.Abort()
	if err := i.client.StartNodes(ctx, i.listLocalNodes(group)...); err != nil {
		return err
	}
	return i.waitUntil(ctx, step, func(status supervisor.Status) []string {
		// An unreachable host does not delay the next role, so that a host can restart during a partition.
		isDelayed := false
		conditions := status.ListConditions(func(node supervisor.NodeStatus) string {
			if !group.containsNode(i.inventory.FindNode(node.ID)) {
				return ""
			}
			condition := node.DescribeUnavailability()
			isDelayed = isDelayed || condition != "" && node.State != supervisor.StateUnknown
			return condition
		})
		if !isDelayed {
			return nil
		}
		step.Set(nodeCount - len(conditions))
		return conditions
	})
}

func (i *Instance) waitForConvergence(ctx context.Context) error {
	m := i.inventory
	step := i.reporter.Start("Converging (best routes)", m.PrefixCount*len(m.ListNodes(identity.RoleRouter)))
	defer step.Abort()
	if !m.Push {
		refreshContext, stopRefreshing := context.WithCancel(ctx)
		var refreshers sync.WaitGroup
		defer refreshers.Wait()
		defer stopRefreshing()
		for _, cache := range i.listLocalNodes(startGroup{role: identity.RoleCache}) {
			refreshers.Go(func() { refreshCacheRepeatedly(refreshContext, m, cache) })
		}
	}
	listConditions := supervisor.NewConvergenceCheck()
	var lastStatus supervisor.Status
	err := i.waitUntil(ctx, step, func(status supervisor.Status) []string {
		lastStatus = status
		step.Set(summarizeStatus(m, status).Best.Sum())
		return listConditions(status)
	})
	if err != nil {
		return err
	}
	i.Status = summarizeStatus(m, lastStatus)
	i.Status.Converged = true
	return checkReachability(m, lastStatus)
}

// refreshCacheRepeatedly polls for a cache without push, whose first keys would otherwise take several cycles.
func refreshCacheRepeatedly(ctx context.Context, m *inventory.Inventory, cache *inventory.Node) {
	for {
		select {
		case <-time.After(cacheRefreshInterval):
			_ = m.Post(ctx, cache, api.PathCacheRefresh, nil, nil) // The convergence check reports a failed cache.
		case <-ctx.Done():
			return
		}
	}
}

func (i *Instance) waitUntil(ctx context.Context, step *progress.Step, listConditions func(supervisor.Status) []string) error {
	_, err := i.client.WaitUntil(ctx, supervisor.WaitOptions{
		ListUnmetConditions: listConditions, StallTimeout: cmp.Or(i.options.StallTimeout, DefaultStallTimeout),
	})
	if err == nil {
		step.Done()
	}
	return err
}

// Down stops the nodes of host or, if host is empty, of every host. It keeps their data.
func Down(ctx context.Context, m *inventory.Inventory, host string) (err error) {
	nodes := m.Nodes
	if host != "" {
		nodes, err = SelectHostNodes(m, host)
		if err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, index := range listSupervisorIndexes(nodes) {
		group.Go(func() error { return supervisor.NewClient(m).StopSupervisor(ctx, index) })
	}
	if err := group.Wait(); err != nil || len(nodes) < len(m.Nodes) {
		return err
	}
	// No peer retains routes now, and restarted routers would wait for each other's End-of-RIB until restart_time.
	for _, node := range m.ListNodes(identity.RoleRouter) {
		err = errors.Join(err, router.ForgetPreviousStart(m.ResolvePath(node.DataDirectory)))
	}
	return err
}

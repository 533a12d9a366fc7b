package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	requestConcurrency = 256
	nodeRequestTimeout = 20 * time.Second
	logTailBytes       = 4096
)

// NodeStatus is what a supervisor knows about one node.
type NodeStatus struct {
	ID    string `json:"id"`
	State State  `json:"state"`
	PID   int    `json:"pid,omitempty"`
	usage.Process
	// Error says why the node exited, is not ready or did not answer.
	Error string `json:"error,omitempty"`
	// ObservedAt is the time of the query on the node's own host.
	ObservedAt time.Time `json:"observed_at,omitzero"`
	// Router is set for a router that answered, and Rollovers for a member's CA.
	Router    *api.RouterStatus    `json:"router,omitempty"`
	Rollovers []api.RolloverStatus `json:"rollovers,omitempty"`
}

type statusQuery struct {
	MaxAge time.Duration `json:"max_age"`
}

// statusCache lets the clients on all hosts share one round of queries.
type statusCache struct {
	mutex     sync.Mutex
	startTime time.Time
	nodes     []NodeStatus
}

// getStatuses returns the result of a round of queries that began at most maxAge before the call.
func (s *supervisor) getStatuses(ctx context.Context, maxAge time.Duration) []NodeStatus {
	oldestStartTime := time.Now().Add(-maxAge)
	s.statuses.mutex.Lock()
	defer s.statuses.mutex.Unlock()
	if s.statuses.startTime.After(oldestStartTime) {
		return s.statuses.nodes
	}
	startTime := time.Now()
	statuses := make([]NodeStatus, len(s.nodes))
	var group errgroup.Group
	group.SetLimit(requestConcurrency)
	for index, node := range s.nodes {
		if node.HostedBy == "" {
			group.Go(func() error { statuses[index] = s.observeNode(ctx, node); return nil })
		}
	}
	_ = group.Wait() // No call fails.
	for index, node := range s.nodes {
		if node.HostedBy == "" {
			continue
		}
		// A request would start a CA ahead of its turn.
		if process := statuses[slices.Index(s.nodes, s.inventory.GetProcess(node))]; process.State != StateRunning || process.Error != "" {
			statuses[index] = NodeStatus{ID: node.ID, State: process.State, Error: process.Error, ObservedAt: process.ObservedAt}
		} else {
			group.Go(func() error { statuses[index] = s.observeNode(ctx, node); return nil })
		}
	}
	if group.Wait() == nil && ctx.Err() == nil {
		s.statuses.startTime, s.statuses.nodes = startTime, statuses
	}
	return statuses
}

func (s *supervisor) observeNode(ctx context.Context, node *inventory.Node) NodeStatus {
	child := s.processes.getProcess(s.inventory.GetProcess(node).ID)
	if node.HostedBy != "" {
		child.PID = 0 // Its process has the usage.
	}
	status := NodeStatus{ID: node.ID, State: child.state, PID: child.PID, ObservedAt: time.Now()}
	switch child.state {
	case StateExited:
		status.Error = fmt.Sprintf("%s; %s ends with: %s", child.exitReason, node.LogFile, readLastLine(s.inventory.ResolvePath(node.LogFile)))
	case StateRunning:
		if err := s.queryNode(ctx, node, &status); err != nil {
			status.Error = err.Error()
		}
	}
	if child.PID != 0 {
		status.Process, _ = usage.ReadProcess(child.PID) // The next round reports a process that has just exited.
	}
	return status
}

func (s *supervisor) queryNode(ctx context.Context, node *inventory.Node, status *NodeStatus) error {
	ctx, cancel := context.WithTimeout(ctx, nodeRequestTimeout)
	defer cancel()
	if node.Role == identity.RoleRouter {
		err := s.inventory.Get(ctx, node, api.PathRouterStatus, &status.Router)
		if err != nil || s.inventory.Push || status.Router.View.Epoch == 0 {
			return err
		}
		return s.inventory.Get(ctx, node, api.PathView, &status.Router.View) // It adds the digest for hasSameContent.
	}
	err := s.inventory.Get(ctx, node, daemon.ReadyPath, nil)
	if err == nil && node.Role == identity.RoleCA && node.ID != inventory.TrustAnchorID {
		err = s.inventory.Get(ctx, node, api.PathRollovers, &status.Rollovers)
		if httpapi.GetStatus(err) == http.StatusConflict {
			return nil // Another CA of the network holds the lease.
		}
	}
	return err
}

// readLastLine returns the last line of a log, or the reason why it cannot be read.
func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}

package supervisor

import (
	"context"
	"errors"
	"net/http"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	pathPing      = "/v1/lab/ping"
	pathStatus    = "/v1/lab/status"
	pathStarting  = "/v1/lab/starting"
	pathConverged = "/v1/lab/converged"
	pathShutdown  = "/v1/lab/shutdown"
	pathStart     = "/v1/lab/nodes/start"
	pathKill      = "/v1/lab/nodes/kill"
	pathPause     = "/v1/lab/nodes/pause"
	pathResume    = "/v1/lab/nodes/resume"
	pathBackUp    = "/v1/lab/data/back-up"
	pathWipe      = "/v1/lab/data/wipe"
	pathRestore   = "/v1/lab/data/restore"
	pathBlock     = "/v1/lab/connections/block"
	pathUnblock   = "/v1/lab/connections/unblock"
	pathInject    = "/v1/lab/links/inject"
)

// operation holds the parameters of every request that returns nothing.
type operation struct {
	Nodes []string `json:"nodes,omitempty"`
	// Name identifies a backup or a block.
	Name string `json:"name,omitempty"`
	// Proxies lists values of Connection.Listen.
	Proxies []string `json:"proxies,omitempty"`
	// Sender and Receiver are node IDs.
	Sender   string    `json:"sender,omitempty"`
	Receiver string    `json:"receiver,omitempty"`
	Message  []byte    `json:"message,omitempty"`
	Observer *Observer `json:"observer,omitempty"`
}

func (s *supervisor) registerRoutes(mux *httpapi.Mux) {
	rule := httpapi.AllowFederation(identity.RoleOperator)
	handle := func(path string, apply func(context.Context, operation) error) {
		httpapi.HandleJSON(mux, "POST "+path, rule, func(request *http.Request, o operation) (struct{}, error) {
			return struct{}{}, apply(request.Context(), o)
		})
	}
	handleNodes := func(path string, apply func(*inventory.Node, operation) error) {
		handle(path, func(_ context.Context, o operation) (err error) {
			for _, id := range o.Nodes {
				node := s.inventory.FindNode(id)
				if node == nil || node.SupervisorIndex != s.index {
					return config.InputErrorf("supervisor %d has no node %q", s.index, id)
				}
				s.nodeMutexes[id].Lock()
				err = errors.Join(err, apply(node, o))
				s.nodeMutexes[id].Unlock()
			}
			return err
		})
	}
	handleSignal := func(path string, number syscall.Signal) {
		handleNodes(path, func(node *inventory.Node, _ operation) error { s.processes.sendSignal(node.ID, number); return nil })
	}

	httpapi.HandleJSON(mux, "POST "+pathPing, rule, func(*http.Request, operation) (int, error) { return os.Getpid(), nil })
	handle(pathStarting, func(context.Context, operation) error {
		s.processes.clearExits()
		return s.downtime.recordStartup()
	})
	handle(pathConverged, func(ctx context.Context, _ operation) error { return s.recordConvergence(ctx) })
	handle(pathShutdown, func(context.Context, operation) error { s.shutDown(); return nil })
	httpapi.HandleJSON(mux, "POST "+pathStatus, rule, func(request *http.Request, query statusQuery) ([]NodeStatus, error) {
		return s.getStatuses(request.Context(), query.MaxAge), nil
	})

	httpapi.HandleJSON(mux, "POST "+pathCPUSamples, rule, s.takeCPUSamples)
	handleNodes(pathObserver, s.writeObserver)

	handleNodes(pathStart, func(node *inventory.Node, _ operation) error { return s.startNode(node) })
	handle(pathKill, func(ctx context.Context, o operation) error {
		return s.processes.stopProcesses(ctx, o.Nodes, syscall.SIGKILL)
	})
	handleSignal(pathPause, syscall.SIGSTOP)
	handleSignal(pathResume, syscall.SIGCONT)

	handleNodes(pathBackUp, func(node *inventory.Node, o operation) error { return s.backUpData(node, o.Name) })
	handleNodes(pathWipe, func(node *inventory.Node, _ operation) error { return s.wipeData(node) })
	handleNodes(pathRestore, func(node *inventory.Node, o operation) error { return s.restoreData(node, o.Name) })

	handle(pathBlock, func(_ context.Context, o operation) error { return s.proxies.SetBlocked(o.Name, o.Proxies, true) })
	handle(pathUnblock, func(_ context.Context, o operation) error { return s.proxies.SetBlocked(o.Name, o.Proxies, false) })
	handle(pathInject, func(_ context.Context, o operation) error {
		return s.proxies.InjectMessage(o.Sender, o.Receiver, o.Message)
	})
}

// recordConvergence makes the routers record every transition and ends the downtime.
func (s *supervisor) recordConvergence(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestConcurrency)
	for _, node := range s.nodes {
		if node.Role == identity.RoleRouter && !node.Lightweight {
			group.Go(func() error { return s.inventory.Post(ctx, node, api.PathRecordAll, nil, nil) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.downtime.recordConvergence()
}

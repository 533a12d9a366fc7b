package audit

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// The audit's endpoints on a lab supervisor. They only read the supervisor's own lab.
const (
	pathEvidence = "/v1/audit/evidence"
	pathScan     = "/v1/audit/scan"
	pathLogs     = "/v1/audit/logs"
	pathTables   = "/v1/audit/tables"

	maxRequestBytes = 1 << 30
)

// RegisterRoutes lets a supervisor of lab m audit the whole host that localNodes run on.
func RegisterRoutes(mux *httpapi.Mux, m *inventory.Inventory, localNodes []*inventory.Node) {
	newHost := func() *localHost {
		return newLocalHost(m, m.FilterNodes(func(node *inventory.Node) bool { return len(localNodes) > 0 && node.Host == localNodes[0].Host }))
	}
	rule := httpapi.AllowFederation(identity.RoleOperator)
	httpapi.HandleQuery(mux, "POST "+pathEvidence, rule, func(request *http.Request) (*checker.Evidence, error) {
		return newHost().collectEvidence(request.Context())
	})
	httpapi.HandleQuery(mux, "POST "+pathScan, rule, newCheckHandler(newHost, (*localHost).scanLogs))
	httpapi.HandleQuery(mux, "POST "+pathLogs, rule, newCheckHandler(newHost, (*localHost).evaluateLogs))
	httpapi.HandleQuery(mux, "POST "+pathTables, rule, newCheckHandler(newHost, (*localHost).evaluateTables))
}

func newCheckHandler[Output any](
	newHost func() *localHost, method func(*localHost, context.Context, *checkRequest) (*Output, error),
) func(*http.Request) (*Output, error) {
	return func(request *http.Request) (*Output, error) {
		var input checkRequest
		if err := httpapi.ReadJSON(request, maxRequestBytes, &input); err != nil {
			return nil, err
		}
		if len(input.Evidence) == 0 || slices.Contains(input.Evidence, nil) {
			return nil, httpapi.Errorf(http.StatusBadRequest, "Evidence must hold one object per host")
		}
		return method(newHost(), request.Context(), &input)
	}
}

// remoteHost reaches a host through one of its supervisors.
type remoteHost struct {
	inventory  *inventory.Inventory
	supervisor inventory.Supervisor
}

func listRemoteHosts(m *inventory.Inventory) (hosts []host) {
	seen := map[string]bool{}
	for _, node := range m.Nodes {
		if !seen[node.Host] {
			seen[node.Host] = true
			hosts = append(hosts, remoteHost{m, m.Supervisors[node.SupervisorIndex]})
		}
	}
	return hosts
}

func (h remoteHost) collectEvidence(ctx context.Context) (*checker.Evidence, error) {
	return callHost[checker.Evidence](ctx, h, pathEvidence, nil)
}

func (h remoteHost) listRouters() []*inventory.Node {
	return h.inventory.FilterNodes(func(node *inventory.Node) bool {
		return node.Role == identity.RoleRouter && node.Host == h.supervisor.Host
	})
}

func (h remoteHost) scanLogs(ctx context.Context, request *checkRequest) (*checker.Activities, error) {
	return callHost[checker.Activities](ctx, h, pathScan, request)
}

func (h remoteHost) evaluateLogs(ctx context.Context, request *checkRequest) (*checker.Findings, error) {
	return callHost[checker.Findings](ctx, h, pathLogs, request)
}

func (h remoteHost) evaluateTables(ctx context.Context, request *checkRequest) (*tableResult, error) {
	return callHost[tableResult](ctx, h, pathTables, request)
}

func callHost[Output any](ctx context.Context, h remoteHost, path string, input any) (*Output, error) {
	client, err := h.inventory.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return nil, err
	}
	output := new(Output)
	if err := client.Post(ctx, h.supervisor.Address+path, input, output); err != nil {
		return nil, fmt.Errorf("audit host %s: %w", h.supervisor.Host, err)
	}
	return output, nil
}

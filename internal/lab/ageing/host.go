package ageing

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const pathAge = "/v1/lab/age"

// Values of request.Action, in the order of their use.
const (
	actionInstall     = "install"
	actionWithdraw    = "withdraw"
	actionOriginate   = "originate"
	actionChangePaths = "change_paths"
)

type request struct {
	Seed   uint64 `json:"seed"`
	Action string `json:"action"`
	// RoundCount is the number of rounds whose path changes are in effect afterwards.
	RoundCount int `json:"round_count"`
}

// host applies requests to the routers of one supervisor.
type host struct {
	inventory *inventory.Inventory
	nodes     []*inventory.Node

	mutex sync.Mutex
	seed  uint64
	plans map[uint32]*networkPlan
}

// RegisterRoutes adds to a supervisor the operation that ages the tables of its routers.
func RegisterRoutes(mux *httpapi.Mux, m *inventory.Inventory, localNodes []*inventory.Node) {
	h := &host{inventory: m, nodes: localNodes}
	httpapi.HandleJSON(mux, "POST "+pathAge, httpapi.AllowFederation(identity.RoleOperator), h.handleRequest)
}

func (h *host) handleRequest(httpRequest *http.Request, r request) (_ struct{}, err error) {
	if !slices.Contains([]string{actionInstall, actionWithdraw, actionOriginate, actionChangePaths}, r.Action) {
		return struct{}{}, config.InputErrorf("action %q is unknown", r.Action)
	}
	if r.RoundCount < 0 || r.RoundCount > roundCount {
		return struct{}{}, config.InputErrorf("round_count %d is not between 0 and %d", r.RoundCount, roundCount)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.plans == nil || h.seed != r.Seed {
		h.seed = r.Seed
		h.plans, err = drawPlans(h.inventory, r.Seed)
		if err != nil {
			return struct{}{}, err
		}
	}
	var group errgroup.Group
	for _, node := range h.nodes {
		switch {
		case node.Role != identity.RoleRouter:
		case r.Action == actionWithdraw || r.Action == actionOriginate:
			group.Go(func() error { return h.changeOriginations(httpRequest.Context(), node, r.Action) })
		default:
			group.Go(func() error { return h.changePaths(httpRequest.Context(), node, r) })
		}
	}
	return struct{}{}, group.Wait()
}

// changeOriginations withdraws a router's single origins at once, or announces each in its own request.
// The two cancel out, so they bypass the request log, in which they would make the audit track each prefix.
func (h *host) changeOriginations(ctx context.Context, node *inventory.Node, action string) error {
	credentials, err := h.inventory.LoadOperatorCredentials(node.ASN)
	if err != nil {
		return err
	}
	client := httpapi.NewClient(credentials, identity.AcceptAny)
	defer client.Close()
	originations := slices.Clone(h.plans[node.ASN].singleOrigins)
	batchLength := 1
	if action == actionWithdraw {
		batchLength = 4096
		for index := range originations {
			originations[index].Withdraw = true
		}
	}
	for batch := range slices.Chunk(originations, batchLength) {
		if err := client.Post(ctx, node.APIAddress+api.PathOriginate, batch, nil); err != nil {
			return err
		}
	}
	return nil
}

func (h *host) changePaths(ctx context.Context, node *inventory.Node, r request) error {
	m := h.inventory
	isTransit := m.HasCustomer(node.ASN)
	var customerASNs []uint32
	for _, customer := range m.ListCustomerRouters(node) {
		customerASNs = append(customerASNs, customer.ASN)
	}
	if !isTransit || len(customerASNs) == 0 && r.Action != actionInstall {
		return nil
	}
	slices.Sort(customerASNs)
	err := writeLists(filepath.Dir(m.ResolvePath(node.ConfigFile)), h.plans, slices.Compact(customerASNs), r.RoundCount)
	if err == nil && r.Action == actionInstall {
		err = installPolicies(m, node)
	}
	if err != nil {
		return err
	}
	return m.Post(ctx, node, api.PathReload, nil, nil)
}

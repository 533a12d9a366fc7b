package scenario

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const pathPrepending = "/v1/lab/prepending"

// RegisterRoutes adds to a supervisor the operation that sets prepend_count in
// the configuration files of its routers.
func RegisterRoutes(mux *httpapi.Mux, lab *inventory.Inventory, localNodes []*inventory.Node) {
	rule := httpapi.AllowFederation(identity.RoleOperator)
	httpapi.HandleJSON(mux, "POST "+pathPrepending, rule, func(request *http.Request, countsByASN map[uint32]uint8) (struct{}, error) {
		for _, node := range localNodes {
			if count, isListed := countsByASN[node.ASN]; isListed && node.Role == identity.RoleRouter {
				if err := setPrependCount(request.Context(), lab, node, count); err != nil {
					return struct{}{}, err
				}
			}
		}
		return struct{}{}, nil
	})
}

// setPrependCount edits the text of the file, so that comments are kept.
func setPrependCount(ctx context.Context, lab *inventory.Inventory, router *inventory.Node, count uint8) error {
	path := lab.ResolvePath(router.ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text = regexp.MustCompile(`(?m)^[ \t]*prepend_count[ \t]*=.*\n?`).ReplaceAll(text, nil)
	if err := durable.WriteFile(path, fmt.Appendf(nil, "prepend_count = %d\n%s", count, text), 0o600); err != nil {
		return err
	}
	return lab.Post(ctx, router, api.PathReload, nil, nil)
}

func (r *runner) checkPrepending() error {
	for _, prepending := range r.scenario.Prepending {
		if r.lab.FindNetwork(prepending.ASN) == nil {
			return &config.InputError{File: r.scenario.file, Err: fmt.Errorf("prepending: the lab has no AS%d", prepending.ASN)}
		}
	}
	return nil
}

// applyPrepending returns once the lab has converged again, which starts the audited period.
func (r *runner) applyPrepending(ctx context.Context) error {
	countsByASN := map[uint32]uint8{}
	for _, prepending := range r.scenario.Prepending {
		countsByASN[prepending.ASN] = prepending.PrependCount
	}
	client, err := r.lab.GetOperatorClient(identity.FederationASN)
	if err != nil || len(countsByASN) == 0 {
		return err
	}
	return r.recordFault(inventory.FaultRecord{ID: r.id, Type: inventory.FaultTypeSetup}, func() error {
		for _, supervisor := range r.lab.Supervisors {
			if err := client.Post(ctx, supervisor.Address+pathPrepending, countsByASN, nil); err != nil {
				return fmt.Errorf("apply prepending on %s: %w", supervisor.Host, err)
			}
		}
		return r.waitForConvergence(ctx)
	})
}

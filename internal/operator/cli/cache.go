package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// cacheRow is one cache in the output of `cache status` and `cache refresh`.
type cacheRow struct {
	ASN  uint32 `json:"asn"`
	Name string `json:"name"`
	api.ValidationStatus
}

func newCacheCommand() *cobra.Command {
	return newGroupCommand("cache", "Run and inspect validating caches",
		newRunCommand(cache.Run),
		newCacheQueryCommand("status", "Show what caches serve and what failed validation",
			func(ctx context.Context, endpoint *fleet.Endpoint, status *api.ValidationStatus) error {
				return endpoint.Get(ctx, api.PathCacheStatus, status)
			}),
		newCacheQueryCommand("refresh", "Make caches read the repository now",
			func(ctx context.Context, endpoint *fleet.Endpoint, status *api.ValidationStatus) error {
				return endpoint.Post(ctx, api.PathCacheRefresh, nil, status)
			}))
}

func newCacheQueryCommand(
	name, summary string, fetchStatus func(context.Context, *fleet.Endpoint, *api.ValidationStatus) error,
) *cobra.Command {
	return newFleetCommand(name, summary, cobra.NoArgs, func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
		isCache := func(node identity.Identity) bool { return node.Role == identity.RoleCache }
		rows, err := fleet.Query(command.Context(), daemons, isCache, func(endpoint *fleet.Endpoint) ([]cacheRow, error) {
			row := cacheRow{ASN: endpoint.GetIdentity().ASN, Name: endpoint.GetIdentity().Name}
			if err := fetchStatus(command.Context(), endpoint, &row.ValidationStatus); err != nil {
				return nil, err
			}
			return []cacheRow{row}, nil
		})
		return printRows(command, rows, err, func(output *textOutput) {
			output.addRow("CACHE", "ASN", "STATE", "EPOCH", "SERIAL", "AGE", "KEYS", "ROAS", "ASPAS", "SESSIONS")
			for _, row := range rows {
				output.addRow(row.Name, row.ASN, row.State, row.Epoch, row.Serial, fmt.Sprintf("%.1fs", row.AgeSeconds),
					row.KeyCount, row.ROACount, row.ASPACount, row.SessionCount)
			}
			for _, row := range rows {
				for _, problem := range row.Problems {
					output.addLine("%s: %s %s: %s", row.Name, problem.Kind, problem.URI, problem.Reason)
				}
			}
		})
	})
}

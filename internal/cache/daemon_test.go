package cache_test

import (
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestRefreshCommandReadsRepositoryWithoutPush(t *testing.T) {
	lab := labtest.Start(t, "--preset", "small", "--prefixes", "100", "--cycle", "1h", "--push=false", "--roas")
	signerCount := len(lab.FilterNodes(func(node *inventory.Node) bool { return node.Signing }))
	for _, subcommand := range []string{"refresh", "status"} {
		var statuses []api.ValidationStatus
		labtest.RunJSON(t, &statuses, "cache", subcommand, "--lab", lab.Directory)
		isIncomplete := func(status api.ValidationStatus) bool {
			return status.State != "fresh" || status.KeyCount < signerCount || status.ROACount == 0 || len(status.Problems) > 0
		}
		if len(statuses) != len(lab.ListNodes(identity.RoleCache)) || slices.ContainsFunc(statuses, isIncomplete) {
			t.Errorf("cache %s returned %+v, expected every cache fresh with ROAs and at least %d keys", subcommand, statuses, signerCount)
		}
	}
}

package enrolment

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
)

func TestConcurrentRouterEditsAllTakeEffect(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.toml")
	require.NoError(t, os.WriteFile(path, []byte(caConfigText), 0o600))
	var expected []ca.RouterConfig
	for index := range 6 {
		require.NoError(t, EnrolRouter(path, ca.RouterConfig{Name: fmt.Sprint("old", index), External: true}))
		expected = append(expected, ca.RouterConfig{Name: fmt.Sprint("new", index), External: true})
	}
	var group errgroup.Group
	for index, router := range expected {
		group.Go(func() error { return DecommissionRouter(t.Context(), path, fmt.Sprint("old", index)) })
		group.Go(func() error { return EnrolRouter(path, router) })
	}
	require.NoError(t, group.Wait())
	require.ElementsMatch(t, expected, testutil.Must(ca.LoadConfig(path)).Routers)
	require.Len(t, testutil.Must(os.ReadDir(filepath.Dir(path))), 1)
}

func TestRouterEditsKeepTheSpellingOfTheTableName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.toml")
	require.NoError(t, os.WriteFile(path, []byte(caConfigText+"[[Router]]\nname = 'r1'\nexternal = true\n"), 0o600))
	added := ca.RouterConfig{Name: "r2", External: true}
	require.NoError(t, EnrolRouter(path, added))
	require.NoError(t, DecommissionRouter(t.Context(), path, "r1"))
	require.Equal(t, []ca.RouterConfig{added}, testutil.Must(ca.LoadConfig(path)).Routers)
}

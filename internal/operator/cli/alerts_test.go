package cli

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestAlertRulesWarnTheFederationBeforeALimitIsExceeded(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "promtool")
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts-test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

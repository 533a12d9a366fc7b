package cli

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRulesWarnTheFederationBeforeALimitIsExceeded(t *testing.T) {
	t.Parallel()
	path, err := exec.LookPath("promtool")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("requires promtool")
	}
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), path, "test", "rules", "testdata/alerts-test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

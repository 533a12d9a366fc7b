package scenarios

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestRoutersThatDialTheirCAsKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, path := range []string{
		"standby/takeovers.json", "ca-faults.json", "emergency-interrupts.json", "router-killed.json", "router-paused.json",
	} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			if labtest.RunOnVirtualTime(t) {
				return
			}
			arguments := []string{"--dial-cas"}
			if filepath.Dir(path) == "standby" {
				arguments = append(arguments, "--standby-cas")
			}
			var report audit.Report
			labtest.RunJSON(t, &report, "lab", "run", startLab(t, true, arguments...).Directory, "--events", path)
			require.NotEmpty(t, report.Rollovers)
			require.Empty(t, report.Warnings)
			for _, rollover := range report.Rollovers {
				require.False(t, rollover.Overridden && !rollover.Emergency, "a gate of %s was overridden", rollover.Router)
			}
		})
	}
}

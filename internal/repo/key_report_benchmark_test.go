package repo

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/identity"
)

// BenchmarkKeyReportCommand runs "pathseal key report" as a process, against five replicas with ten years of entries.
func BenchmarkKeyReportCommand(b *testing.B) {
	binary := filepath.Join(b.TempDir(), "pathseal")
	require.NoError(b, labtest.BuildBinary(binary))
	c, _ := startClusterWithLedger(b, 10)
	credentials := filepath.Dir(c.federation.IssueFiles(0, identity.RoleOperator, "ann").CAFile.String())
	servers := strings.Join(mapIndexes(allReplicas, c.getAddress), ",")
	for _, format := range []string{"--json=false", "--csv", "--json"} {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				// The exit code is 1 or 0 according to the verdict, so the output is checked instead.
				command := exec.CommandContext(b.Context(), binary, "key", "report", format, "--server", servers, "--credentials", credentials)
				output, _ := command.Output()
				keyCount := bytes.Count(output, []byte("border-"))
				require.Greater(b, keyCount, 85_000)
				b.ReportMetric(float64(keyCount), "rows")
			}
		})
	}
}

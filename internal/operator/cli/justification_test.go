package cli

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/operator/compliance"
)

func TestCompromisesOfCAsCountFromTheirSuspicion(t *testing.T) {
	t.Parallel()
	m := labtest.Start(t, "--topology", "../../../examples/topology")
	suspectedAt := time.Now().Add(-2 * time.Hour).UTC().Truncate(time.Second)
	runWithSuspicion := func(suspectedAt time.Time, arguments ...string) {
		labtest.RunJSON(t, nil, append(arguments, "--reason", "intrusion", "--suspected-at", suspectedAt.Format(time.RFC3339))...)
	}
	expectRow := func(asn string, startedAt time.Time) {
		t.Helper()
		var rows [][]any
		testutil.WaitUntil(t, time.Minute, "the report has a row of AS"+asn, func() bool {
			var report compliance.Report
			require.NoError(t, json.Unmarshal([]byte(labtest.RunCommand(t, "key", "report", "--json", "--lab", m.Directory).Stdout), &report))
			rows = nil
			for _, row := range report.Emergencies {
				if fmt.Sprint(row.Member) == asn {
					rows = append(rows, []any{row.StartedAt.UTC(), row.Reason, row.Verdict})
				}
			}
			return len(rows) > 0
		})
		require.Equal(t, [][]any{{startedAt, "intrusion", compliance.Exceeded}}, rows)
	}
	runWithSuspicion(suspectedAt, "ca", "rollover", "64500", "--wait", "--lab", m.Directory)
	expectRow("64500", suspectedAt)

	// A repetition adds no row, and only an earlier suspicion moves the start.
	earlier := suspectedAt.Add(-time.Hour)
	for _, times := range [][2]time.Time{{suspectedAt, suspectedAt}, {suspectedAt, suspectedAt}, {earlier, earlier}, {suspectedAt, earlier}} {
		runWithSuspicion(times[0], "federation", "revoke", m.ResolvePath("federation"), "--asn", "64501")
		expectRow("64501", times[1])
	}
}

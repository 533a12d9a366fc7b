package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

const reflectedPrefixCount = 10_000

// Each reflector is killed as a re-signed table starts to cross it: one for less than graceful
// restart lasts, and one for longer.
const reflectorScenario = `{"cycle_count": 100, "stop_when_idle": true, "events": [
	{"id": "first", "at": 0.2, "type": "scheduled_rollover", "router": "origin"},
	{"id": "short", "at": 0.2, "type": "crash", "node": "router:reflector1", "duration": 0.7, "disk": "intact",
		"after": {"event": "first", "phase": "signing_switched"}},
	{"id": "second", "at": 0.2, "type": "scheduled_rollover", "router": "origin",
		"after": {"event": "first", "phase": "finished", "delay": 1}},
	{"id": "downstream", "at": 0.2, "type": "scheduled_rollover", "router": "egress",
		"after": {"event": "first", "phase": "finished", "delay": 1}},
	{"id": "long", "at": 0.2, "type": "crash", "node": "router:reflector2", "duration": 4, "disk": "intact",
		"after": {"event": "second", "phase": "signing_switched"}},
	{"id": "churn", "at": 0, "type": "route_churn", "after": {"event": "second", "phase": "signing_switched"},
	 "updates": [[0, "withdraw", "10.0.1.0/24", 64501, 0], [0.3, "announce", "10.0.1.0/24", 64501, 1]]}]}`

func TestReflectorsKeepSignaturesAndMayDieDuringARollover(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runInBothFormats(t, checkReflectorsDuringRollovers)
}

func checkReflectorsDuringRollovers(t *testing.T, formatFlag string) {
	skipIfShort(t)
	t.Parallel()
	var origins strings.Builder
	for index := range reflectedPrefixCount {
		fmt.Fprintf(&origins, "10.%d.%d.0\t24\t64501\n", index/256, index%256)
	}
	directory := t.TempDir()
	for name, content := range map[string]string{
		"as-rel.txt": "64500|64501|-1\n64502|64500|-1\n", "pfx2as.txt": origins.String(), "events.json": reflectorScenario,
		"routers.csv": "name,asn,signing\nreflector1,64500,true\nreflector2,64500,true\ningress,64500,true\negress,64500,true\n" +
			"origin,64501,true\nprovider,64502,true\n",
		"links.csv": "router_a,router_b\norigin,ingress\negress,provider\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	lab := labtest.Start(t, "--topology", directory, "--cycle", "3s", "--route-reflectors", formatFlag).Directory
	var peers []api.Peer
	labtest.RunJSON(t, &peers, "peer", "list", "egress", "--lab", lab)
	require.Len(t, peers, 3, "egress has sessions with the provider and the reflectors only")

	var report audit.Report
	labtest.RunJSON(t, &report, "lab", "run", lab, "--events", filepath.Join(directory, "events.json"))
	assert.Empty(t, report.Warnings)
	for _, rollover := range report.Rollovers {
		assert.False(t, rollover.Overridden, rollover.Router)
	}
	var summary api.RouteSummary
	labtest.RunJSON(t, &summary, "route", "summary", "provider", "--lab", lab)
	assert.Equal(t, api.BestCounts{Valid: reflectedPrefixCount}, summary.Best)
	labtest.RunJSON(t, nil, "lab", "trace", lab, "--from", "provider", "10.0.0.1")
}

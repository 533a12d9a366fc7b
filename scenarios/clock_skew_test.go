package scenarios

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

const clockLag = 10 * time.Minute

// offsetInitializer reads a daemon's clock offset from a file beside its last argument, the configuration.
const offsetInitializer = `package main

import ("os"; "time")

func init() {
	text, _ := os.ReadFile(os.Args[len(os.Args)-1] + ".offset")
	offset, _ := time.ParseDuration(string(text))
	time.OffsetSeconds = int64(offset.Seconds())
}
`

// buildSkewedBinary builds pathseal with a time.Now that adds an offset. Linux has no wall clock
// per process, and a static binary ignores LD_PRELOAD.
func buildSkewedBinary(t *testing.T) string {
	var environment struct{ GOROOT, GOMODCACHE string }
	require.NoError(t, json.Unmarshal(testutil.Must(exec.Command("go", "env", "-json").Output()), &environment))
	if strings.HasPrefix(environment.GOROOT, environment.GOMODCACHE) {
		t.Skip("go build -overlay requires a toolchain outside the module cache")
	}
	const clockRead = "sec, nsec, mono := runtimeNow()"
	timePath := filepath.Join(environment.GOROOT, "src/time/time.go")
	directory := t.TempDir()
	timeSource := strings.Replace(string(testutil.Must(os.ReadFile(timePath))), clockRead, clockRead+"; sec += OffsetSeconds", 1)
	writeFile := func(name, text string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	overlay := testutil.Must(json.Marshal(map[string]map[string]string{"Replace": {
		timePath:                    writeFile("time.go", timeSource+"\nvar OffsetSeconds int64\n"),
		"../cmd/pathseal/offset.go": writeFile("offset.go", offsetInitializer),
	}}))
	binary := filepath.Join(directory, "pathseal")
	require.NoError(t, labtest.BuildBinary(binary, "-overlay", writeFile("overlay.json", string(overlay))))
	return binary
}

// The audit compares the timestamps of different nodes, so this test checks the routers' counters instead.
func TestRolloversWithClocksTenMinutesApart(t *testing.T) {
	skipIfShort(t)
	binary := buildSkewedBinary(t)
	runWithAndWithoutPush(t, func(t *testing.T, push bool) {
		lab := initLab(t, push)
		// All other nodes lag. r2 is behind its CA, and r4 is ahead of its CA.
		isAhead := map[string]bool{
			"replica:0": true, "replica:3": true, "ca:ta": true, "ca:64500": true, "cache:64500": true,
			"cache:backup-0": true, "router:r1": true, "router:r4": true, "router:r7": true,
		}
		for _, node := range lab.Nodes {
			if !isAhead[node.ID] {
				require.NoError(t, os.WriteFile(lab.ResolvePath(node.ConfigFile)+".offset", []byte((-clockLag).String()), 0o600))
			}
		}
		labtest.UpLabWithBinary(t, lab, binary)
		client := supervisor.NewClient(lab)
		rollKey := func(arguments ...string) (rollover api.Rollover) {
			labtest.RunJSON(t, &rollover, append([]string{"rollover", "start", "--wait", "--lab", lab.Directory}, arguments...)...)
			if min(rollover.StageSeconds, rollover.ResignSeconds, rollover.PurgeSeconds) < 0 || rollover.ResignSeconds > rollover.TotalSeconds {
				t.Errorf("the skew distorts the durations of %+v", rollover)
			}
			return rollover
		}

		before := client.GetStatus(t.Context())
		first, second := rollKey("r2"), rollKey("r4")
		if first.StartedAt.Sub(second.StartedAt) < clockLag/2 {
			t.Fatalf("the CAs' clocks are not skewed: the rollovers started at %v and %v", first.StartedAt, second.StartedAt)
		}
		expected := before.SumCounters()
		actual := client.GetStatus(t.Context()).SumCounters()
		if actual.BestChanges != expected.BestChanges || actual.ResignsReceived == expected.ResignsReceived ||
			first.Overridden || second.Overridden {
			t.Errorf("the rollovers %+v and %+v changed the counters from %+v to %+v", first, second, expected, actual)
		}

		rollKey("r2", "--emergency", "--all-keys")
		for index, node := range testutil.Must(client.WaitForConvergence(t.Context())) {
			actual, expected := node.Router, before[index].Router
			if actual != nil && (actual.Routes != expected.Routes || actual.View.KeyCount != expected.View.KeyCount) {
				t.Errorf("%s has status %+v, expected the routes and key count of %+v", node.ID, actual, expected)
			}
		}
	})
}

package scenarios

import (
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/api"
)

const clockLag = 10 * time.Minute

// The audit compares the timestamps of different nodes, so this test checks the routers' counters instead.
func TestRolloversWithClocksTenMinutesApart(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	runWithAndWithoutPush(t, func(t *testing.T, push bool) {
		lab := initLab(t, push)
		// All other nodes lag. r2 is behind its CA, and r4 is ahead of its CA.
		isAhead := map[string]bool{
			"replica:0": true, "replica:3": true, "ca:ta": true, "ca:64500": true, "cache:64500": true,
			"cache:backup-0": true, "router:r1": true, "router:r4": true, "router:r7": true,
		}
		for _, node := range lab.Nodes {
			if !isAhead[node.ID] {
				labtest.SetClockOffset(t, lab.ResolvePath(node.ConfigFile), -clockLag)
			}
		}
		labtest.UpLab(t, lab)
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

package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

// The delay is in no fault log, like one from a lack of processor time.
func TestAuditTracesAWithdrawalThatOutlastsTheSettleTime(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	star := startStar(t, false, "--hold-time", "30s")
	resumeLink := star.blockConnections(func(connection inventory.Connection) bool {
		ends := []string{connection.Source, connection.Destination}
		return slices.Contains(ends, "router:a") && slices.Contains(ends, "router:b")
	})
	star.runJSON(nil, "route", "withdraw", "a", "10.0.7.0/24")
	time.Sleep(15 * time.Second)
	resumeLink()
	star.waitForBest(api.BestCounts{Valid: starPrefixCount - 1}, "b", "c")
	var report audit.Report
	labtest.RunJSON(t, &report, "lab", "audit", star.Directory)
	assert.Empty(t, report.Warnings)
	assert.InDelta(t, 15, report.LongestBacklogSeconds, 2)
}

package audit

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/labtest"
)

// changingHost adds a transient difference to each of its first changingReadCount reads of the tables.
type changingHost struct {
	host
	changingReadCount, scanCount int
	readTimes                    []time.Time
}

func (h *changingHost) scanLogs(ctx context.Context, request *checkRequest, consume func(routerScan) error) error {
	h.scanCount++
	return h.host.scanLogs(ctx, request, consume)
}

func (h *changingHost) evaluateTables(ctx context.Context, request *checkRequest) (*tableResult, error) {
	h.readTimes = append(h.readTimes, time.Now())
	result, err := h.host.evaluateTables(ctx, request)
	if err == nil && len(h.readTimes) <= h.changingReadCount {
		result.Findings.Exemptions[checker.ReasonConverging].Count++
	}
	return result, err
}

func TestTablesThatKeepChangingAreReadALimitedNumberOfTimes(t *testing.T) {
	if labtest.RunOnVirtualTime(t) {
		return
	}
	m := labtest.Start(t, "--topology", "../../../scenarios/topology", "--cycle", "10s")
	for changingReadCount, expected := range map[int]struct{ readCount, scanCount, differenceCount int }{1: {2, 1, 0}, 1000: {3, 3, 1}} {
		a := &auditor{local: newLocalHost(m, m.Nodes)}
		h := &changingHost{host: a.local, changingReadCount: changingReadCount}
		a.hosts = []host{h}
		trace, err := a.traceCauses(t.Context())
		require.NoError(t, err)
		trace.changes.closeFile()
		findings, _, err := a.evaluateCurrentState(t.Context(), trace, minTableReadLimit)
		require.NoError(t, err)
		assert.Empty(t, findings.Violations)
		assert.Equal(t, expected.differenceCount, countTransient(findings))
		assert.Equal(t, expected.scanCount, h.scanCount)
		require.Len(t, h.readTimes, expected.readCount)
		if expected.readCount == minTableReadLimit {
			assert.GreaterOrEqual(t, h.readTimes[minTableReadLimit-1].Sub(trace.getCutoffTime()), trace.history.GetRecoveryTime())
		}
	}
}

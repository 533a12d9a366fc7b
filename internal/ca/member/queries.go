package member

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// handleRolloverQuery returns one rollover. With ?phase=P it first waits for the phase to differ from P.
// With &holdout_count=N the wait also ends when there are fewer blocking routers than N.
func (m *member) handleRolloverQuery(request *http.Request) (*api.Rollover, error) {
	blockingRouterCount, _ := strconv.Atoi(request.URL.Query().Get("holdout_count")) // 0 never ends the wait.
	return m.waitForRollover(request.Context(), request.PathValue("id"), request.URL.Query().Get("phase"), blockingRouterCount, time.Second)
}

func (m *member) waitForRollover(
	ctx context.Context, id, knownPhase string, knownBlockingRouterCount int, timeout time.Duration,
) (found *api.Rollover, err error) {
	m.waitUntil(ctx, timeout, func() bool {
		found = m.withholdUnrecordedFinish(m.findRollover(id))
		return found == nil || found.Phase != knownPhase || found.BlockingRouterCount < knownBlockingRouterCount
	})
	if found == nil {
		return nil, httpapi.Errorf(http.StatusNotFound, "no recent rollover has the id %.128q", id)
	}
	return found, nil
}

func (m *member) findRollover(id string) *api.Rollover { return m.searchRollovers(id, true) }

// searchRollovers skips the event log if that needs a read of the disk and mayReadDisk is false. The ledger still has each emergency.
func (m *member) searchRollovers(id string, mayReadDisk bool) *api.Rollover {
	now := time.Now()
	for _, router := range m.routers {
		if found := router.machine.GetRollover(id, now); found != nil {
			return m.explainWait(found)
		}
	}
	if mayReadDisk || m.history != nil {
		if found := m.getHistory().FindFinishedRollover(id); found != nil {
			return found
		}
	}
	return m.findRecordedEmergency(id)
}

// explainWait names the clock if that holds r, which may be nil, and says if its key is revoked all the same.
func (m *member) explainWait(r *api.Rollover) *api.Rollover {
	if r != nil && r.Phase == api.PhaseRevoke {
		r.IsOldKeyRevoked = m.areAllAdmitted() && (m.isAdmitted(r.OldSKI) || r.Emergency && m.ledger.IsKeyRevoked(m.ledger.Member, r.OldSKI))
		if r.IsOldKeyRevoked {
			r.WaitReason = "the CRL is not published yet, so standard validators may still accept the key"
		}
	}
	if r != nil && m.clockError != nil && !r.IsFinished() && (!r.Emergency || r.WaitCause == api.WaitRepository) {
		r.WaitCause = api.WaitRepository
		r.WaitReason = m.clockError.Error()
	}
	return r
}

func (m *member) findKey(ski model.SKI) (*managedRouter, *rollover.Key) {
	for _, router := range m.routers {
		if key := router.machine.FindKey(ski); key != nil {
			return router, key
		}
	}
	return nil, nil
}

func (m *member) listStatuses() []api.RolloverStatus {
	statuses := []api.RolloverStatus{}
	now := time.Now()
	for _, router := range m.listRouters() {
		status := router.machine.GetStatus(now)
		status.Current = m.explainWait(status.Current)
		status.RouterError = router.lastError
		statuses = append(statuses, status)
	}
	return statuses
}

func (m *member) listKeys() []api.Key {
	keys := []api.Key{}
	for _, router := range m.listRouters() {
		for _, key := range router.machine.Keys {
			keys = append(keys, router.machine.DescribeKey(key))
		}
	}
	return keys
}

func (m *member) handleKeyQuery(request *http.Request) ([]api.Key, error) {
	keys := readLocked(m, m.listKeys)
	if text := request.URL.Query().Get(api.QueryIncludeSKI); text != "" {
		var ski model.SKI
		if err := ski.UnmarshalText([]byte(text)); err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%s: %w", api.QueryIncludeSKI, err)
		}
		recorded, _ := m.Ledger.GetView().GetKey(m.Settings.ASN, ski)
		if recorded.IsRevoked() && !slices.ContainsFunc(keys, func(key api.Key) bool { return key.SKI == ski }) {
			keys = append(keys, ca.DescribeRevokedKey(recorded))
		}
	}
	return keys, nil
}

func (m *member) findRouter(name string) (*managedRouter, error) {
	if router := m.routers[name]; router != nil && !router.isRemoved() {
		return router, nil
	}
	return nil, httpapi.Errorf(http.StatusNotFound, "AS%d has no signing router %.128q", m.loaded.ASN, name)
}

func (m *member) buildHistory() api.KeyHistory {
	m.mutex.Lock()
	now := time.Now()
	index := m.getHistory().Clone()
	keys := m.listKeys()
	settings := m.loaded
	isCurrent := m.recovered
	var rollovers []api.Rollover
	for _, router := range m.routers {
		rollovers = append(rollovers, router.machine.ListRollovers(now)...)
	}
	m.mutex.Unlock()
	result := index.BuildHistory(keys, rollovers, isCurrent, now)
	result.ASN = settings.ASN
	result.KeyLifetimeSeconds = settings.KeyLifetime.Duration().Seconds()
	return result
}

func (m *member) handleHistoryQuery(request *http.Request) (api.KeyHistory, error) {
	query := request.URL.Query()
	limit, err := strconv.ParseUint(cmp.Or(query.Get("limit"), "0"), 10, 31)
	if err != nil {
		return api.KeyHistory{}, httpapi.Errorf(http.StatusBadRequest, "limit %.32q is not a non-negative integer", query.Get("limit"))
	}
	result := m.buildHistory()
	if name := query.Get("router"); name != "" {
		result.Keys = slices.DeleteFunc(result.Keys, func(key api.Key) bool { return key.Router != name })
		result.Rollovers = slices.DeleteFunc(result.Rollovers, func(r api.Rollover) bool { return r.Router != name })
		result.Gaps = slices.DeleteFunc(result.Gaps, func(gap api.HistoryGap) bool { return gap.Router != name && gap.Router != "" })
	}
	if limit > 0 {
		result.Keys = result.Keys[max(0, len(result.Keys)-int(limit)):]
		result.Rollovers = result.Rollovers[max(0, len(result.Rollovers)-int(limit)):]
	}
	return result, nil
}

package checker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

func (l *testLab) finishRollover(second int) *api.Rollover {
	event := l.addKeyEvent(second, api.EventRolloverFinished, l.newKey)
	event.Rollover = &api.Rollover{
		ID: "a", Router: "r2", Phase: api.PhaseDone, OldSKI: l.oldKey.SKI, NewSKI: l.newKey.SKI, StartedAt: makeTime(100),
	}
	return event.Rollover
}

func (l *testLab) finishEmergency(revokedAt, finishedAt int) *api.Rollover {
	l.revokeKey(revokedAt, l.oldKey)
	rollover := l.finishRollover(finishedAt)
	rollover.Emergency = true
	rollover.RevocationAcknowledgedAt = makeTime(revokedAt)
	return rollover
}

func (l *testLab) addStatus(second int, status inventory.StatusRecord) {
	status.Start, status.End = makeTime(second), makeTime(second)
	l.evidence.Statuses = append(l.evidence.Statuses, status)
}

func TestFinishedRolloverRevokedItsKeys(t *testing.T) {
	runLogCases(t, []logCase{
		{"revoked", "", func(l *testLab) { l.revokeKey(110, l.oldKey); l.finishRollover(120) }},
		{"never revoked", "P4: is not revoked", func(l *testLab) { l.finishRollover(120) }},
		{"revoked afterwards", "P4: is not revoked", func(l *testLab) { l.finishRollover(120); l.revokeKey(130, l.oldKey) }},
		{"the result omits the old key", "P4: is not revoked", func(l *testLab) {
			l.addKeyEvent(1, api.EventSigningSwitched, l.oldKey)
			l.finishRollover(120).OldSKI = model.SKI{}
		}},
		{"all_keys leaves the standby", "P4: is not revoked", func(l *testLab) {
			l.publishKey(99, 2)
			l.addRequest(100, "ca:2", api.PathRollovers).Rollover = &api.RolloverRequest{ID: "a", Router: "r2", Emergency: true, AllKeys: true}
			l.finishEmergency(110, 120)
		}},
		{"a scheduled request runs as an emergency", "P2: was requested with emergency=false", func(l *testLab) {
			l.addRequest(100, "ca:2", api.PathRollovers).Rollover = &api.RolloverRequest{ID: "a", Router: "r2"}
			l.finishEmergency(110, 120)
		}},
	})
}

func TestEmergencyMeetsItsDeadlines(t *testing.T) {
	stopReplicas := func(l *testLab, count int) {
		for _, replica := range l.inventory.ListNodes(identity.RoleRepo)[:count] {
			l.addFault(105, 400, inventory.FaultRecord{ID: replica.ID, Type: faultCrash, Nodes: []string{replica.ID}})
		}
	}
	delayPublication := func(publishedAt, switchedAt, revokedAt int) func(*testLab) {
		return func(l *testLab) {
			r := l.finishEmergency(revokedAt, revokedAt+7)
			r.PublicationAcknowledgedAt = makeTime(publishedAt)
			r.StageSeconds = makeTime(switchedAt).Sub(r.StartedAt).Seconds()
		}
	}
	runLogCases(t, []logCase{
		{"on time", "", func(l *testLab) { l.finishEmergency(160, 360) }},
		{"late revocation", "P4: had not revoked", func(l *testLab) { l.finishEmergency(163, 170) }},
		{"timely publication", "P4: had not revoked", delayPublication(109, 119, 163)},
		{"late switch after a timely publication", "P4: had not revoked", delayPublication(109, 125, 163)},
		{"timely switch", "P4: had not revoked", delayPublication(119, 119, 163)},
		{"slow publication", "P4: had not revoked", delayPublication(140, 150, 200)},
		{"late publication", "P4: had not revoked", delayPublication(163, 164, 170)},
		{"end after a slow publication", "P4: had not finished", func(l *testLab) {
			r := l.finishEmergency(160, 400)
			r.PublicationAcknowledgedAt, r.StageSeconds = makeTime(140), 50
		}},
		{"late end", "P4: had not finished", func(l *testLab) { l.finishEmergency(110, 363) }},
		{"never ends", "P4: had not revoked", func(l *testLab) {
			l.addKeyEvent(100, api.EventRolloverStarted, l.ownKey).Rollover = &api.Rollover{
				ID: "b", Router: "r3", Emergency: true, StartedAt: makeTime(100),
			}
		}},
		{"CA cut off", "", func(l *testLab) { l.addPartition(90, 400, scopeRepository, "ca:2"); l.finishEmergency(450, 460) }},
		{"election after a replica stops", "", func(l *testLab) { stopReplicas(l, 1); l.finishEmergency(250, 260) }},
		{"a minority of replicas stopped", "P4: had not revoked", func(l *testLab) { stopReplicas(l, 1); l.finishEmergency(450, 460) }},
		{"a majority of replicas stopped", "", func(l *testLab) { stopReplicas(l, 2); l.finishEmergency(450, 460) }},
		{"another member's router stopped", "P4: had not revoked", func(l *testLab) { l.crashRouter("r1", false); l.finishEmergency(170, 180) }},
	})
}

func TestStatusAPIClaimsNoMoreThanIsTrue(t *testing.T) {
	showRouter := func(second int, state string, validRouteCount int) func(*testLab) {
		return func(l *testLab) {
			l.addPartition(100, 2000, scopeView, "router:r3")
			l.cutOffRouter(100)
			l.addStatus(second, inventory.StatusRecord{Node: "router:r3", ViewState: state, ValidRouteCount: validRouteCount})
		}
	}
	listRevokedKey := func(second int) func(*testLab) {
		return func(l *testLab) {
			l.addKeyEvent(110, api.EventRevocationRequested, l.oldKey)
			l.revokeKey(150, l.oldKey)
			l.addStatus(second, inventory.StatusRecord{Node: "ca:2", RevokedKeys: []model.KeyID{l.oldKey.KeyID}})
		}
	}
	runLogCases(t, []logCase{
		{"fresh view", "", showRouter(299, "fresh", 1)},
		{"stale view", "", showRouter(310, "stale", 0)},
		{"stale view shown as fresh", "P4: status API", showRouter(310, "fresh", 0)},
		{"stale routes shown as valid", "P4: status API", showRouter(310, "stale", 1)},
		{"revoked after the acknowledgement", "", listRevokedKey(151)},
		{"revoked before the acknowledgement", "P3: listed as revoked", listRevokedKey(120)},
	})
}

// With a cycle of 10 s, an emergency that starts at second 100 waits for its publication until 105.
func TestOnlyTheMinimumWaitForAPublicationMovesTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		publishedAt, switchedAt, revokedAt int
		isLate                             bool
	}{
		"minimum wait":               {105, 106, 111, false},
		"late after it":              {105, 106, 114, true},
		"late after an early switch": {105, 105, 113, true},
		"late after a late switch":   {105, 108, 114, true},
		"longer wait":                {108, 109, 114, true},
	} {
		l := newTestLab()
		l.inventory.Cycle = config.Duration(10 * time.Second)
		r := l.finishEmergency(test.revokedAt, test.revokedAt+1)
		r.PublicationAcknowledgedAt, r.StageSeconds = makeTime(test.publishedAt), float64(test.switchedAt-100)
		if violations := fmt.Sprint(l.evaluateLog().Violations); strings.Contains(violations, "had not revoked") != test.isLate {
			t.Errorf("%s: expected a late revocation: %t; violations %s", name, test.isLate, violations)
		}
	}
}

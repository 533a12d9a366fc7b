package checker

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
)

// revokeAfterDrain is revokeUsedKey by an emergency that started at second 100, and whose drain ended with drainResult.
func (l *testLab) revokeAfterDrain(second int, drainResult string) *api.Rollover {
	l.revokeUsedKey(second).Emergency = true
	rollover := l.finishRollover(second + 5)
	rollover.Emergency, rollover.DrainResult, rollover.SigningSwitchedAt = true, drainResult, makeTime(102)
	return rollover
}

func TestEmergencyExemptsALossOnlyAtItsDeadlineOrWithoutADrain(t *testing.T) {
	const early = "P2: before its deadline"
	revokeWithoutSwitch := func(second int) func(*testLab) {
		return func(l *testLab) { l.revokeAfterDrain(second, "").SigningSwitchedAt = makeTime(second + 1) }
	}
	runLogCases(t, []logCase{
		{"complete drain", "P2: although its drain was complete", func(l *testLab) { l.revokeAfterDrain(110, api.DrainComplete) }},
		{"complete drain at the deadline", "P2: although its drain", func(l *testLab) { l.revokeAfterDrain(150, api.DrainComplete) }},
		{"stalled drain", early, func(l *testLab) { l.revokeAfterDrain(140, api.DrainStalled) }},
		{"unconfirmed drain", early, func(l *testLab) { l.revokeAfterDrain(110, api.DrainUnconfirmed) }},
		{"another router cannot report", early, func(l *testLab) { l.revokeAfterDrain(110, api.DrainComplete).NonReportingCount = 1 }},
		{"this router cannot report", "emergency", func(l *testLab) {
			l.revokeAfterDrain(110, api.DrainUnconfirmed)
			for index := range l.logs["r3"] {
				l.logs["r3"][index].Event.Position, l.logs["r3"][index].Event.Attested = model.Position{}, false
			}
		}},
		{"timeout before the deadline", early, func(l *testLab) { l.revokeAfterDrain(149, api.DrainTimeout) }},
		{"timeout at the deadline", "emergency", func(l *testLab) { l.revokeAfterDrain(150, api.DrainTimeout) }},
		{"signer abandoned early", early, revokeWithoutSwitch(109)},
		{"signer does not switch in time", "emergency", revokeWithoutSwitch(110)},
		{"quarantine", "emergency", func(l *testLab) { l.revokeAfterDrain(103, "").Quarantine = true }},
		{"key revoke during the drain", "emergency", func(l *testLab) {
			l.addRequest(110, "", "").RevokedSKI = l.oldKey.SKI
			l.revokeAfterDrain(110, api.DrainInterrupted)
		}},
	})
}

func TestCompleteDrainExemptsNoLossWhateverElseNamesItsKey(t *testing.T) {
	const expected = "P2: although its drain was complete"
	runLogCases(t, []logCase{
		{"later key revoke", expected, func(l *testLab) {
			l.addRequest(130, "", "").RevokedSKI = l.oldKey.SKI
			l.revokeAfterDrain(110, api.DrainComplete)
		}},
		{"order that does not cover the key", expected, func(l *testLab) {
			l.addOrder(9)
			l.revokeAfterDrain(110, api.DrainComplete).Order = "o"
		}},
		{"order that overlaps an earlier emergency", expected, func(l *testLab) {
			l.addOrder(2)
			l.addKeyEvent(60, api.EventRolloverFinished, l.oldKey).Rollover = &api.Rollover{
				ID: "x", Router: "r2", Phase: api.PhasePreempted, Emergency: true, StartedAt: makeTime(55), RevocationAcknowledgedAt: makeTime(58),
			}
			l.revokeAfterDrain(110, api.DrainComplete).Order = "o"
		}},
	})
}

func TestOrderExemptsNoLossAfterAPartitionFromTheCA(t *testing.T) {
	partition := inventory.FaultRecord{Type: faultPartition, Scope: scopeAll, Nodes: []string{"ca:2"}}
	runLogCases(t, []logCase{
		{"before the order", "P2: in use", func(l *testLab) {
			l.addFault(93, 94, partition)
			l.addOrder(2)
			l.evidence.Orders[0].Request.At = makeTime(95)
			l.revokeUsedKey(110).Emergency = true
		}},
		{"during a complete drain", "P2: in use", func(l *testLab) {
			l.addFault(103, 104, partition)
			l.addOrder(2)
			l.revokeAfterDrain(110, api.DrainComplete).Order = "o"
		}},
	})
}

func TestEmergencyExemptsALossOnlyAfterAFaultOnThatPath(t *testing.T) {
	// The lost route has the path r1 - r2 - r3. r5 is another signing peer of r2.
	for name, test := range map[string]struct {
		start, end int
		fault      inventory.FaultRecord
		isExempt   bool
	}{
		"origin paused":           {105, 115, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r1"}}, true},
		"signer cut off":          {105, 115, inventory.FaultRecord{Type: faultPartition, Scope: scopeView, Nodes: []string{"router:r2"}}, true},
		"signer cut from its CA":  {105, 115, inventory.FaultRecord{Type: faultPartition, Scope: scopeAll, Nodes: []string{"ca:2"}}, true},
		"origin paused earlier":   {3, 5, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r1"}}, false},
		"origin paused later":     {113, 115, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r1"}}, false},
		"peer beside path paused": {105, 115, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r5"}}, false},
		"replica crashed":         {105, 115, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"replica:0"}}, false},
		"CA crashed":              {105, 108, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"ca:2"}}, false},
	} {
		addFault := func(l *testLab) {
			l.inventory.Nodes = append(l.inventory.Nodes,
				&inventory.Node{ID: "router:r5", Role: identity.RoleRouter, Name: "r5", ASN: 5, Signing: true, Caches: []string{"cache:backup-0"}})
			l.inventory.Links = append(l.inventory.Links, inventory.Link{RouterA: "r2", RouterB: "r5"})
			l.addFault(test.start, test.end, test.fault)
		}
		const violation = "P2: was in use at its revocation"
		expected, expectedInOrder := violation, violation
		if test.isExempt {
			expected = "emergency"
		}
		if test.fault.Nodes[0] != "ca:2" {
			expectedInOrder = expected
		}
		runLogCases(t, []logCase{
			{name + "/complete", expected, func(l *testLab) { addFault(l); l.revokeAfterDrain(110, api.DrainComplete) }},
			{name + "/stalled", expected, func(l *testLab) { addFault(l); l.revokeAfterDrain(110, api.DrainStalled) }},
			{name + "/order", expectedInOrder, func(l *testLab) {
				addFault(l)
				l.addOrder(2)
				l.evidence.Orders[0].Request.At = makeTime(95)
				l.revokeUsedKey(110).Emergency = true
			}},
		})
	}
}

func TestEmergencyIsTheCauseOnlyOfTheReturnOfARouteThatItCost(t *testing.T) {
	lab := newTestLab()
	lab.revokeUsedKey(110).Emergency = true
	restore := lab.signRoute(lab.newKey, lab.originKey)
	restore.SignaturesOnly, restore.WasUsable, restore.PreviousState = false, false, model.RouteInvalid
	lab.addRoute(112, restore)
	emergencyCount := lab.evaluateLog().Exemptions[ReasonEmergency].Count
	assert.Equal(t, 3, emergencyCount, "the rejection, the loss and the return")

	upgrade := transition.Route{
		Peer: "r2", Hops: restore.Hops, PreviousState: model.RouteUnsigned, State: model.RouteValid, WasUsable: true, Usable: true,
	}
	for _, upgrade.Prefix = range []netip.Prefix{otherPrefix, testPrefix} {
		lab.addRoute(500, upgrade)
	}
	findings := lab.evaluateLog()
	assert.Equal(t, emergencyCount, findings.Exemptions[ReasonEmergency].Count)
	assert.Equal(t, 2, findings.Exemptions[ReasonRestored].Count)
}

func TestRestartedCARevokesAnOverdueKeyBeforeItLogsThat(t *testing.T) {
	// The emergency starts at second 100, and its CA is down from 105 to restartedAt. The CA has its lease at 200.
	removeKey := func(restartedAt, removedAt int) func(*testLab) {
		return func(l *testLab) {
			l.stageNewKey()
			l.addFault(105, restartedAt, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"ca:2"}})
			l.addView(removedAt, nil, l.oldKey)
			l.dropRoute(removedAt, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
			l.addKeyEvent(200, api.EventKeyRecovered, l.oldKey)
			l.revokeKey(200, l.oldKey).Emergency = true
			l.finishRollover(205).Emergency = true
		}
	}
	runLogCases(t, []logCase{
		{"at the deadline", "emergency", removeKey(110, 150)},
		{"before the deadline", "P3: lacks key", removeKey(110, 149)},
		{"after a late start", "emergency", removeKey(180, 185)},
		{"before that start", "P3: lacks key", removeKey(180, 179)},
	})
}

func TestOverdueRevocationCoversOnlyTheKeysThatItsEmergencyRevokes(t *testing.T) {
	// The new key is lost at second 300, and a later emergency revokes it at revokedAt.
	loseNewKey := func(newSKI func(*testLab) model.SKI, finishedAt, revokedAt int) func(*testLab) {
		return func(l *testLab) {
			l.stageNewKey()
			l.addFault(105, 110, inventory.FaultRecord{Type: faultCrash, Nodes: []string{"ca:2"}})
			l.addKeyEvent(200, api.EventKeyRecovered, l.oldKey)
			l.addKeyEvent(200, api.EventKeyRecovered, l.newKey)
			l.revokeKey(201, l.oldKey).Emergency = true
			l.addView(202, nil, l.oldKey)
			rollover := l.finishRollover(finishedAt)
			rollover.Emergency, rollover.NewSKI, rollover.RevocationAcknowledgedAt = true, newSKI(l), makeTime(201)
			l.addView(300, nil, l.newKey)
			l.dropRoute(300, l.newKey, model.RouteInvalid, transition.CauseKeyRemoved)
			l.revokeKey(revokedAt, l.newKey).Emergency = true
		}
	}
	getNewSKI, getOtherSKI := func(l *testLab) model.SKI { return l.newKey.SKI }, func(*testLab) model.SKI { return model.SKI{9} }
	runLogCases(t, []logCase{
		{"successor", "P3: lacks key", loseNewKey(getNewSKI, 205, 900)},
		{"successor revoked during the purge", "P3: lacks key", loseNewKey(getNewSKI, 400, 390)},
		{"standby", "P3: lacks key", loseNewKey(getOtherSKI, 205, 900)},
	})
}

package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

// downgradeBeforeEmergencyKey lets r3 receive an unsigned route through AS1 on session, before the key of an emergency of r1.
func downgradeBeforeEmergencyKey(session transition.Event) func(*testLab) {
	return func(l *testLab) {
		session.Peer, session.Established = "r2", true
		l.addEvent(3, transition.KindSession, session)
		l.stageNewKey()
		emergencyKey := l.publishKey(110, 1)
		l.addKeyEvent(110, api.EventRolloverStarted, l.originKey).Rollover = &api.Rollover{
			ID: "b", Router: "r1", OldSKI: l.originKey.SKI, NewSKI: emergencyKey.SKI, StartedAt: makeTime(110), Emergency: true,
		}
		l.addKeyEvent(111, api.EventSigningSwitched, emergencyKey)
		l.addChange("r3", 112, transition.Route{
			Prefix: testPrefix, Peer: "r2", Hops: []transition.Hop{{ASN: 2}, {ASN: 1}}, Cause: transition.CauseUpdate,
			PreviousState: model.RouteValid, State: model.RouteUnsigned, WasUsable: true, Usable: true,
		})
		l.addView(113, []*testKey{emergencyKey})
		l.endAt = 120
	}
}

func TestLateKeyExemptsADowngradeOnlyIfTheRouterCanHaveRequestedIt(t *testing.T) {
	runLogCases(t, []logCase{
		{"signed session", "P2: valid to unsigned", downgradeBeforeEmergencyKey(transition.Event{BGPsec: true, KeepsRetired: true})},
		{"unsigned fallback", "emergency", downgradeBeforeEmergencyKey(transition.Event{KeepsRetired: true})},
		{"release 0.3.0", "emergency", downgradeBeforeEmergencyKey(transition.Event{BGPsec: true})},
	})
}

func TestDowngradeByAFaultKeepsItsReasonBesideANewEmergencyKey(t *testing.T) {
	l := newTestLab()
	downgradeBeforeEmergencyKey(transition.Event{BGPsec: true, KeepsRetired: true})(l)
	l.addFault(111, 115, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r1"}})
	l.loseOriginSession(111)
	findings := l.evaluateLog()
	expectVerdict(t, findings, "router_fault")
	assert.Zero(t, findings.Exemptions[ReasonEmergency].Count)
}

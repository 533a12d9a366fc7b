package checker

import (
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/transition"
)

// addOrder orders the keys of member replaced, from second 50 until second 400. A cycle has 100 s.
func (l *testLab) addOrder(member uint32) {
	l.evidence.Orders = append(l.evidence.Orders,
		ledger.Order{ID: "o", Request: ledger.Decision{At: makeTime(50)}, Deadline: makeTime(400), Members: []uint32{member}})
}

func TestOrderExemptsLessThanAnEmergency(t *testing.T) {
	stopSigning := func(second int) func(*testLab) {
		return func(l *testLab) {
			l.addOrder(3)
			l.stageNewKey()
			l.addEvent(second, transition.KindSigningKey, transition.Event{})
			l.addView(401, nil, l.ownKey)
		}
	}
	runLogCases(t, []logCase{
		{"revoked while in use", "P2: federation-wide emergency", func(l *testLab) {
			l.addOrder(2)
			l.revokeUsedKey(110).Emergency = true
		}},
		{"the same after a fault on the path", "emergency", func(l *testLab) {
			l.addOrder(2)
			l.addFault(60, 70, inventory.FaultRecord{ID: "pause", Type: faultPause, Nodes: []string{"router:r2"}})
			l.revokeUsedKey(110).Emergency = true
		}},
		{"the signer does not stop before the deadline", "P2: federation-wide emergency", func(l *testLab) {
			l.addOrder(2)
			l.stageNewKey()
			l.addView(401, nil, l.oldKey)
			l.dropRoute(401, l.oldKey, model.RouteInvalid, transition.CauseKeyRemoved)
		}},
		{"signing stops in time", "emergency", stopSigning(350)},
		{"signing stops early", "P2: stopped signing", stopSigning(340)},
		{"key goes before the deadline", "P3: lacks key", func(l *testLab) {
			l.addOrder(1)
			l.stageNewKey()
			l.addView(390, nil, l.originKey)
			l.endAt = 395
		}},
		{"key outlasts the deadline", "P4: after the deadline of order o", func(l *testLab) {
			l.addOrder(1)
			l.stageNewKey()
			l.addView(420, nil)
		}},
	})
}

func TestOrderedEmergencyHasTheOrdersDeadlineOnlyIfAnInputCanHoldItsGates(t *testing.T) {
	finishAt := func(second int, addInput func(*testLab)) func(*testLab) {
		return func(l *testLab) {
			l.inventory.Push = true
			addInput(l)
			l.addOrder(9)
			r := l.finishEmergency(second, second+5)
			r.Order, r.OrderDeadline = "o", makeTime(900)
		}
	}
	addNothing := func(*testLab) {}
	pauseRouter := func(start int) func(*testLab) {
		return func(l *testLab) {
			l.addFault(start, start+10, inventory.FaultRecord{Type: faultPause, Nodes: []string{"router:r1"}})
		}
	}
	// The order covers a router of network asn, and r3 has a BGPsec session with a router of AS7. The late rollover is that of r2.
	addExternalRouter := func(asn uint32, isOtherIsland bool) func(*testLab) {
		return func(l *testLab) {
			l.addEvent(1, transition.KindSession, transition.Event{Peer: "external", ASN: 7, Established: true, BGPsec: true})
			l.evidence.KeyEvents = append(l.evidence.KeyEvents, api.KeyEvent{
				Time: makeTime(400), Type: api.EventRolloverFinished, KeyID: model.KeyID{ASN: asn},
				Rollover: &api.Rollover{ID: "b", Router: "external", Emergency: true, Order: "o", StartedAt: makeTime(50)},
			})
			if isOtherIsland {
				l.inventory.Links = slices.Delete(l.inventory.Links, 1, 2)
			}
		}
	}
	runLogCases(t, []logCase{
		{"0.6 cycle after the order", "", finishAt(110, addNothing)},
		{"later without an input", "P4: had not revoked", finishAt(113, addNothing)},
		{"later before a fault", "P4: had not revoked", finishAt(113, pauseRouter(120))},
		{"at the deadline after a fault", "", finishAt(400, pauseRouter(60))},
		{"at the deadline without push", "", finishAt(400, func(l *testLab) { l.inventory.Push = false })},
		{"at the deadline beside an external router", "", finishAt(400, addExternalRouter(7, false))},
		{"external router in another island", "P4: had not revoked", finishAt(400, addExternalRouter(7, true))},
		{"external peer that the order does not cover", "P4: had not revoked", finishAt(400, addExternalRouter(8, false))},
		{"past the deadline after a fault", "P4: had not revoked", finishAt(403, pauseRouter(60))},
	})
}

func TestOrderExemptsADowngradeOnlyAfterItsStagingTimedOut(t *testing.T) {
	downgradeAfterStaging := func(seconds float64) func(*testLab) {
		return func(l *testLab) {
			l.addOrder(2)
			l.addKeyEvent(102, api.EventSigningSwitched, l.newKey)
			l.addRoute(103, transition.Route{
				Prefix: testPrefix, Peer: "r2", PreviousState: model.RouteValid, State: model.RouteUnsigned, WasUsable: true, Usable: true,
				Hops: []transition.Hop{{ASN: 2}, {ASN: 1}},
			})
			l.addView(104, []*testKey{l.newKey})
			r := l.finishEmergency(110, 120)
			r.Order, r.StageSeconds = "o", seconds
			l.addView(111, nil, l.oldKey)
		}
	}
	runLogCases(t, []logCase{
		{"gate opened", "P2: valid to unsigned", downgradeAfterStaging(2)}, {"timed out", "emergency", downgradeAfterStaging(10)},
	})
}

func TestFinishedOrderHasRevokedExactlyTheKeysThatPrecedeIt(t *testing.T) {
	// The rollover only drains the old key. The active key was published at second 100, and activated before the rollover.
	drainOldKey := func(orderedAt int) func(*testLab) {
		return func(l *testLab) {
			l.addOrder(9)
			l.evidence.Orders[0].Request.At = makeTime(orderedAt)
			l.addKeyEvent(102, api.EventSigningSwitched, l.newKey)
			r := l.finishEmergency(110, 115)
			r.ID, r.Order, r.AllKeys, r.NewSKI, r.StartedAt = "b", "o", true, model.SKI{}, makeTime(105)
		}
	}
	runLogCases(t, []logCase{
		{"newer active key", "", drainOldKey(99)}, {"older active key", "P4: is not revoked", drainOldKey(101)},
		{"active key requested before the order and acknowledged after it", "P4: is not revoked", func(l *testLab) {
			l.addKeyEvent(90, api.EventPublicationRequested, l.newKey)
			drainOldKey(97)(l)
		}},
	})
}

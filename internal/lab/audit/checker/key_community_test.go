package checker

import (
	"testing"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestKeyCommunityExplainsARejectionOnlyAsItsKeyDoes(t *testing.T) {
	rejectRoute := func(isRevoked, isEmergency bool) func(*testLab) {
		return func(l *testLab) {
			full := l.oldKey.KeyID
			if isRevoked {
				l.stageNewKey()
				l.revokeKey(110, l.oldKey).Emergency = isEmergency
				l.addView(110, nil, l.oldKey)
			}
			l.addRoute(111, transition.Route{
				Prefix: testPrefix, Peer: "r2", Hops: []transition.Hop{{ASN: full.ASN, SKI: full.Abbreviate().SKI}, {ASN: 1}},
				PreviousState: model.RouteUnsigned, State: model.RouteInvalid, Cause: transition.CauseKeyRemoved, WasUsable: true,
			})
		}
	}
	runLogCases(t, []logCase{
		{"emergency", "emergency", rejectRoute(true, true)},
		{"scheduled", "P2: is invalid", rejectRoute(true, false)},
		{"not revoked", "P2: is invalid", rejectRoute(false, false)},
	})
}

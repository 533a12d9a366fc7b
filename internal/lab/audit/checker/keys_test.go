package checker

import (
	"testing"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestKeyWhoseRequestACrashHasLost(t *testing.T) {
	addRecoveredKey := func(issueSecond int, state string) func(*testLab) {
		return func(l *testLab) {
			key := newTestKey(2, 99)
			l.addView(105, []*testKey{l.newKey, key})
			l.addKeyEvent(150, api.EventKeyRecovered, key).Key = &api.Key{
				State: state, ExpiresAt: makeTime(issueSecond).Add(model.RouterCertificateLifetime),
			}
			l.position.Serial++
			l.addKeyEvent(151, api.EventPublicationAcknowledged, key)
		}
	}
	runLogCases(t, []logCase{
		{"issued before the view", "", addRecoveredKey(104, api.KeyPublishing)},
		{"issued after the view", "P1: had not published", addRecoveredKey(140, api.KeyPublishing)},
		{"not in the CA's record of publications", "P1: had not published", addRecoveredKey(104, api.KeyRevoked)},
	})
}

package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// livenessFixture has the routers a, b and c.
type livenessFixture struct {
	*Aggregator
	now      time.Time
	sequence uint64
}

func newLivenessFixture() *livenessFixture {
	f := &livenessFixture{Aggregator: NewAggregator(testCycle), now: testStart}
	f.SetRouterList(enrolRouters("a", "b", "c"), f.now)
	return f
}

func (f *livenessFixture) sendReport(name string, position model.Position, peers ...string) {
	details := &api.RouterDetails{}
	for _, peer := range peers {
		details.PeerIDs = append(details.PeerIDs, api.ComputeReporterID(64501, peer))
	}
	f.sequence++
	f.AddReport(api.RouterReport{ASN: 64501, Router: name, Sequence: f.sequence, Position: position, Details: details}, f.now)
}

func (f *livenessFixture) getEvidence(signer string) api.GateEvidence {
	return f.EvaluateGate(64501, api.GateQuery{Position: testPosition, Signer: signer}, 0, f.now)
}

func TestSilentRouterIsAwaitedUntilItsSessionsHaveEnded(t *testing.T) {
	f := newLivenessFixture()
	f.sendReport("b", testPosition, "a", "c")
	f.sendReport("c", model.Position{}, "b")
	f.now = f.now.Add(1000 * testCycle)
	f.sendReport("a", testPosition, "b")
	assert.Equal(t, []string{"c"}, listNames(f.getEvidence("a").Awaited), "c is behind another cut-off router")

	f.sendReport("a", testPosition)
	assert.Equal(t, 1, f.getEvidence("a").AwaitedCount, "the session may be restarting")

	f.now = f.now.Add(3 * testCycle)
	f.sendReport("a", testPosition)
	assert.Zero(t, f.getEvidence("a").AwaitedCount+f.getEvidence("a").CountUnprotected())
	assert.Equal(t, []string{"c"}, listNames(f.getEvidence("c").Awaited), "a signer runs when it switches")
}

func TestNewLeaderTellsCutOffRouterFromDeadOne(t *testing.T) {
	f := newLivenessFixture()
	assert.Equal(t, 3, f.getEvidence("a").AwaitedCount)
	f.now = f.now.Add(3 * testCycle)
	f.sendReport("a", testPosition, "b")
	assert.Equal(t, []string{"b"}, listNames(f.getEvidence("a").Awaited))
	assert.Contains(t, f.getEvidence("a").Awaited[0].Reason, "a of AS64501 has reported a session with it")
}

func TestSilentRouterWithoutReportingPeerIsUnprotected(t *testing.T) {
	f := newLivenessFixture()
	f.sendReport("b", model.Position{}, "external")
	f.now = f.now.Add(3 * testCycle)
	f.sendReport("a", testPosition, "external")
	f.sendReport("c", model.Position{})
	evidence := f.getEvidence("a")
	assert.Zero(t, evidence.AwaitedCount, "c has no BGPsec session")
	assert.Equal(t, []string{"b"}, listNames(evidence.Unprotected))
	assert.Equal(t, 1, evidence.CountUnprotected())
}

func TestSilentRouterIsUnprotectedIfItsEnrolledPeersAreSilentToo(t *testing.T) {
	for name, test := range map[string]struct {
		peersOfB, peersOfC []string
		positionOfB        model.Position
		expected           []string
	}{
		"silent pair":                   {[]string{"c", "external"}, []string{"b"}, model.Position{}, []string{"b", "c"}},
		"behind a router with the key":  {[]string{"c", "external"}, []string{"b"}, testPosition, []string{"c"}},
		"session with a has ended":      {[]string{"a", "external"}, nil, model.Position{}, nil},
		"behind a dead router":          {[]string{"a", "c"}, []string{"b", "external"}, model.Position{}, []string{"c"}},
		"pair with reporting peer only": {[]string{"a", "c"}, []string{"b"}, model.Position{}, nil},
	} {
		f := newLivenessFixture()
		f.sendReport("b", test.positionOfB, test.peersOfB...)
		f.sendReport("c", model.Position{}, test.peersOfC...)
		f.now = f.now.Add(3 * testCycle)
		f.sendReport("a", testPosition, "external")
		evidence := f.getEvidence("a")
		assert.ElementsMatch(t, test.expected, listNames(evidence.Unprotected), name)
		assert.Equal(t, len(test.expected), evidence.CountUnprotected(), name)
	}
}

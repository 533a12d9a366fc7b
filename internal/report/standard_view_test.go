package report

import (
	"context"
	"net"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestRouterWithAStandardViewHoldsOnlyDrainsAndLeavesTheExtentUnknown(t *testing.T) {
	for _, name := range []string{"standard", "b"} { // The CA has not marked b with standard_rtr.
		f := newIslandFixture()
		sendReports := func() {
			f.sendReport("a", name+":no-relay")
			report := buildSessionReport(name, f.sequence, "a:no-relay")
			report.Position, report.Details.HasStandardView = model.Position{}, true
			f.AddReport(report, f.now)
		}
		listDrainHoldouts := func() []string {
			query := api.GateQuery{Router: "a", Probe: api.Probe{Key: model.KeyID{ASN: 64501}, ProbeRound: 1}}
			return listNames(f.EvaluateGate(64501, query, f.now).BlockingRouters)
		}
		sendReports()
		assert.Equal(t, "a", f.listAwaited())
		assert.Positive(t, f.getStageEvidence().NonReportingCount)
		assert.Contains(t, listDrainHoldouts(), name)

		f.now = f.now.Add(f.cycle.FreshnessLimit() + time.Second)
		f.sendReport("a", name+":no-relay")
		assert.Equal(t, "a", f.listAwaited())
		assert.Equal(t, []string{"a"}, listDrainHoldouts(), "%s has been silent for two cycles", name)
	}
}

type localConnection struct{ net.Conn }

func (localConnection) LocalAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 40000}
}

func TestCacheWithAWildcardListenerNamesItsAddressTowardsTheRepository(t *testing.T) {
	for listen, expected := range map[string]string{
		"": "", "192.0.2.1:3324": "192.0.2.1:3324", "cache.example:3324": "cache.example:3324",
		":3324": "192.0.2.7:3324", "0.0.0.0:3324": "192.0.2.7:3324", "[::]:3324": "192.0.2.7:3324",
	} {
		forwarder := NewForwarder(ForwarderOptions{ListenAddress: listen})
		httptrace.ContextClientTrace(forwarder.traceLocalAddress(context.Background())).GotConn(httptrace.GotConnInfo{Conn: localConnection{}})
		assert.Equal(t, expected, forwarder.getListenAddress())
	}
}

func TestNewLeaderGivesARouterWithAStandardViewTwoCyclesToReport(t *testing.T) {
	f := newIslandFixture()
	getTunnelWait := func() time.Duration {
		f.sendReport("a", "foreign")
		query := api.GateQuery{Router: "a", Probe: api.Probe{Key: model.KeyID{ASN: 64501}, ProbeRound: 1}}
		return f.EvaluateGate(64501, query, f.now).TunnelWait
	}
	assert.Equal(t, testStart.Add(f.cycle.FreshnessLimit()).Sub(f.now), getTunnelWait())
	f.sendReport("standard", "foreign")
	f.now = f.now.Add(maxSnapshotAge)
	assert.Positive(t, getTunnelWait(), "a cache has repeated a report from before the router's change to standard caches")
	report := buildSessionReport("standard", f.sequence, "foreign")
	report.Details.HasStandardView = true
	f.AddReport(report, f.now)
	f.now = f.now.Add(maxSnapshotAge)
	assert.Zero(t, getTunnelWait())
}

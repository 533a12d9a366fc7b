package router

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
)

// startFlood sends messages repeatedly until the test ends.
func (p *testPeer) startFlood(messages []byte) {
	session := readField(p, &p.session)
	var sender sync.WaitGroup
	sender.Go(func() {
		for err := error(nil); err == nil; {
			err = session.Write(messages)
		}
	})
	p.t.Cleanup(func() {
		p.speaker.Close()
		sender.Wait()
	})
}

func TestFloodOfExceptionalSignaturesBlocksNoOtherPeerOrKeepalive(t *testing.T) {
	const holdTime = 9 * time.Second
	h := newHarness(t, time.Minute)
	h.config.HoldTime = new(config.Duration(holdTime))
	upstream, signed, legacy := h.startFabric()
	signedKey := newTestKey(t, signedASN)
	paths := signPaths(0, 1000, h.originKey, h.upstreamKey)
	h.publishKeys(h.originKey, h.upstreamKey, h.key, signedKey)
	for _, path := range paths {
		for hop := range path.Signatures {
			clear(path.Signatures[hop][:17]) // r < p - n is decided outside the batch, by crypto/ecdsa.
		}
	}
	upstream.startFlood(upstream.encodePaths(1000, paths))
	h.waitForReceived(api.ReceivedCounts{Invalid: len(paths)})

	for number, startTime := 0, time.Now(); number < 10 || time.Since(startTime) < holdTime*4/3; number++ {
		signed.announceRoutes(number, number+1, signedKey)
		legacy.waitForRoutes(number+1, nil)
		h.publishKeys(h.originKey, h.upstreamKey, h.key, signedKey)
		time.Sleep(100 * time.Millisecond)
	}
	for _, peer := range getJSON[[]api.Peer](h, api.PathPeers) {
		if peer.EstablishedCount != 1 || peer.EstablishedAt.IsZero() {
			t.Errorf("peer = %+v, expected its first session", peer)
		}
	}
}

func TestRouteRefreshRequestsCoalesce(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, signed, _ := h.startFabric()
	upstream.announceRoutes(0, 1, h.upstreamKey)
	signed.waitForRoutes(1, h.key)
	request := bgp.AppendMessage(nil, bgp.TypeRouteRefresh, []byte{0, 1, 0, 1})
	startTime := time.Now()
	for range 200 {
		signed.send(bytes.Repeat(request, 100))
		require.NoError(t, readField(signed, &signed.session).WaitOutputConsumed(t.Context()))
	}
	updateCount := readField(signed, &signed.updateCount)
	if limit := 2 + int(time.Since(startTime)/egress.MinRequestInterval); updateCount > limit {
		t.Errorf("the table was sent %d times, expected at most %d", updateCount, limit)
	}
	signed.send(request)
	waitForValue(t, "last request answered", true, func() bool { return readField(signed, &signed.updateCount) > updateCount })
}

func TestStoppingRouterDiscardsOnlyTheBatchesOfClosedSessions(t *testing.T) {
	h := newHarness(t, time.Minute)
	upstream, _ := h.startPackedFabric()
	session := readField(&upstream.testPeer, &upstream.session)
	table := rib.NewTable()
	t.Cleanup(table.Close)
	pipeline := ingress.NewPipeline(ingress.Options{
		Table: table, GetValidator: func() ingress.Validator { return &validationSnapshot{} }, BeforeCommit: func(*rib.Tx) {},
	})
	var receiver *ingress.Receiver
	table.Update(0, func(tx *rib.Tx) { receiver = pipeline.AddReceiver(tx, "peer", false, slog.New(slog.DiscardHandler)) })
	receiver.StartSession(session)
	resign := attestSet(makeSet(0, 8), h.upstreamKey).encode(false, 1)[len(bgp.BeginExtension(nil, 0)):]
	// The commit of a re-sign of an unknown set requests its routes.
	commitsResign := func() (isCommitted bool) {
		require.NoError(t, receiver.ProcessPacked([]bgp.Message{{Body: resign}}, func([]packed.Request) { isCommitted = true }))
		receiver.WaitForBatches()
		return isCommitted
	}
	pipeline.BeginStop()
	require.True(t, commitsResign())
	session.Close(nil)
	require.False(t, commitsResign())
}

package view

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/relay"
)

// pathlessRelay has a peer that is always ahead.
type pathlessRelay struct {
	announced    chan struct{}
	probeVersion atomic.Uint64
}

func (r *pathlessRelay) SetState(_ []relay.Cache, _ model.Position, probeVersion uint64) {
	r.probeVersion.Store(probeVersion)
}
func (r *pathlessRelay) Announced() <-chan struct{}    { return r.announced }
func (*pathlessRelay) Dialled() <-chan struct{}        { return nil }
func (*pathlessRelay) GetPeerPosition() model.Position { return model.Position{Epoch: 1, Serial: 1} }
func (*pathlessRelay) HasPath(identity.Identity) bool  { return false }
func (*pathlessRelay) DialCache(identity.Identity) (net.Conn, string, error) {
	return nil, "", net.ErrClosed
}

func TestEndlessNewsCausesFewPingsAndAnnouncements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &pathlessRelay{announced: make(chan struct{}, 1)}
		client := NewClient(Options{Cycle: 10 * time.Minute, Relay: peers, OnRelayStatus: func() {}})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go client.superviseRelay(ctx)
		pingTimes, announcedVersions := map[time.Time]bool{}, map[uint64]bool{}
		const stepCount = 600
		for step := range stepCount {
			client.mutex.Lock()
			client.relay.probeVersion++
			pingTimes[client.relay.pingedAt] = true
			client.mutex.Unlock()
			notify.Send(peers.announced)
			time.Sleep(time.Minute / stepCount)
			announcedVersions[peers.probeVersion.Load()] = true
			if step < announcementBurstCount {
				assert.EqualValues(t, step+1, peers.probeVersion.Load(), "the first news is announced at once")
			}
		}
		assert.InDelta(t, pingBurstCount+20, len(pingTimes), 2)
		assert.InDelta(t, announcementBurstCount+40, len(announcedVersions), 2)
		time.Sleep(2 * time.Second)
		assert.EqualValues(t, stepCount, peers.probeVersion.Load())
	})
}

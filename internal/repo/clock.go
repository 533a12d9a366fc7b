package repo

import (
	"context"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// pathClock serves a replica's own time. Every other response has the repository's time in its Date header.
const pathClock = "/v1/replicas/clock"

func (r *replica) registerClockRoute(mux *httpapi.Mux) {
	mux.GetTime = r.clock.GetTime
	httpapi.HandleQuery(mux, "GET "+pathClock, httpapi.AllowFederation(identity.RoleRepo), func(*http.Request) (time.Time, error) {
		return time.Now(), nil
	})
}

// followClocks samples the other replicas' clocks until ctx ends, so that r.clock is the median of all.
func (r *replica) followClocks(ctx context.Context) error {
	var samplers sync.WaitGroup
	for id := range r.transport.peers {
		samplers.Go(func() {
			for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, r.electionTimeout) {
				r.sampleClock(ctx, id)
			}
		})
	}
	samplers.Wait()
	return nil
}

func (r *replica) sampleClock(ctx context.Context, id uint64) {
	ctx, cancel := context.WithTimeout(ctx, r.electionTimeout)
	defer cancel()
	var sample time.Time
	if r.transport.client.Get(ctx, r.transport.getReplica(id).Address+pathClock, &sample) == nil {
		r.clock.AddSample(id, sample)
		r.process.Alarms.CheckClock(r.clock.GetTime())
	}
}

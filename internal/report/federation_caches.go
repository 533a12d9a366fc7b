package report

import (
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/identity"
)

// LacksFederationCache reports whether members' caches send heartbeats to this leader, and none of the federation's does.
func (s *Server) LacksFederationCache() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.aggregator != nil && s.aggregator.lacksFederationCache()
}

func (a *Aggregator) lacksFederationCache() bool {
	var latestAt time.Time
	for _, caches := range a.caches {
		for _, cache := range caches {
			latestAt = clock.SelectLater(latestAt, cache.lastContactAt)
		}
	}
	return len(a.caches) > 0 && len(a.listLiveCaches(identity.FederationASN, latestAt)) == 0
}

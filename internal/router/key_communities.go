package router

import (
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// This file has the rules for path keys on sessions without bgp.FeaturePathKeys, where they travel abbreviated, in communities.
//
// Any router on a path can add such a community. So it can only make its own route invalid: an abbreviated ID equals no key's,
// and therefore holds no drain. Since nothing waits for such a route, a scheduled revocation must not remove it.

// rejectsAbbreviatedKey is RejectsPathKey for an abbreviated ID.
//
// A standard cache also withdraws a key after a scheduled rollover, when the update of its community may still be on its way.
// That update gets half a cycle, which is what P4 leaves after the cache's own delay.
func (s *validationSnapshot) rejectsAbbreviatedKey(id model.KeyID) bool {
	return s.view != nil && s.view.IsAbbreviationRevoked(id, time.Now().Add(-time.Duration(s.cycle)/2))
}

// addAbbreviations returns ids and their abbreviations.
func addAbbreviations(ids []model.KeyID) []model.KeyID {
	result := make([]model.KeyID, 0, 2*len(ids))
	for _, id := range ids {
		result = append(result, id, id.Abbreviate())
	}
	return result
}

// needsKeyCommunities reports whether the router may have missed a revocation, and when to ask again.
//
// The communities start before the view is stale, because they need time to cross other routers. They end only with a read of
// the last half cycle, so a cache that lags cannot make the router announce its table more than twice per cycle.
func (s *validationSnapshot) needsKeyCommunities(wasNeeded bool) (isNeeded bool, delay time.Duration) {
	maxAge := s.cycle.RetiredKeyTimeout()
	if wasNeeded {
		maxAge = time.Duration(s.cycle) / 2
	}
	if s.view == nil || s.view.Expired || clock.Now()-s.view.ReadAt >= maxAge {
		return true, s.cycle.PollInterval()
	}
	return false, s.view.ReadAt + s.cycle.RetiredKeyTimeout() - clock.Now()
}

// startKeyCommunities precedes the first table of a session, so that it has its communities. Its goroutine ends with the session.
func (l *link) startKeyCommunities(group *sync.WaitGroup) {
	if l.session.Encoding.PathKeys {
		return
	}
	r := l.peer.router
	if !r.config.BGPsec { // It adds none, and its view may be of another RPKI, so it passes on those that it receives.
		l.sender.SetViewOutdated(true)
		return
	}
	isNeeded, delay := r.views.getAppliedSnapshot().needsKeyCommunities(false)
	l.sender.SetViewOutdated(isNeeded)
	group.Go(func() {
		for {
			select {
			case <-l.session.Done():
				return
			case <-time.After(delay):
			}
			wasNeeded := isNeeded
			if isNeeded, delay = r.views.getAppliedSnapshot().needsKeyCommunities(wasNeeded); isNeeded != wasNeeded {
				r.keyCommunitySemaphore <- struct{}{}
				l.sender.SetViewOutdated(isNeeded)
				<-r.keyCommunitySemaphore
			}
		}
	})
}

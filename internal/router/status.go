package router

import (
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
)

const (
	viewFresh   = "fresh"
	viewStale   = "stale"
	viewExpired = "expired"
)

func (r *router) getViewStatus() api.ViewStatus {
	current := r.trust.Load()
	if current.view == nil || current.view.Expired {
		return api.ViewStatus{State: viewExpired}
	}
	age := clock.Now() - current.view.ReadAt
	status := api.ViewStatus{
		State: viewExpired, Epoch: current.view.Position.Epoch, Serial: current.view.Position.Serial,
		AgeSeconds: age.Seconds(), KeyCount: len(current.keys), ROACount: current.view.ROAs.Len(),
	}
	if age < freshCycles*r.cycle {
		status.State = viewFresh
	} else if status.KeyCount > 0 || !r.config.BGPsec {
		status.State = viewStale
	}
	return status
}

// splitValid derives the stale state: verified routes are valid only under a fresh view.
func splitValid(counts *rib.StateCounts, fresh bool) (validCount, staleCount int) {
	if fresh {
		return counts[model.RouteValid], 0
	}
	return 0, counts[model.RouteValid]
}

func summarizeReceived(counts rib.StateCounts, fresh bool) api.ReceivedCounts {
	summary := api.ReceivedCounts{
		Unsigned: counts[model.RouteUnsigned], Pending: counts[model.RoutePending],
		Invalid:  counts[model.RouteInvalid] + counts[model.RouteOriginInvalid],
		Filtered: counts[model.RouteFiltered],
	}
	summary.Valid, summary.Stale = splitValid(&counts, fresh)
	return summary
}

func (r *router) getStatus() api.RouterStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := api.RouterStatus{
		Name: r.daemon.Name, ASN: r.config.ASN, BGPsec: r.config.BGPsec, SigningSKI: r.signer.getSKI(), PeerCount: len(r.peers),
		LastChangeAt: r.lastChangeAt, LastResignAt: r.lastResignAt, View: r.getViewStatus(), Counters: r.counters,
	}
	status.Counters.Verifications, status.Counters.Signatures = r.verificationCount.Load(), r.signatureCount.Load()
	var received rib.StateCounts
	for _, p := range r.senders {
		for state, count := range p.source.GetCounts() {
			received[state] += count
		}
		if p.isSynchronized() {
			status.SynchronizedPeerCount++
		}
	}
	for _, output := range r.outputs {
		status.QueuedCount += output.getQueuedCount() + output.session.UnacknowledgedMarkers()
	}
	best, fresh := r.table.GetBestCounts(), status.View.State == viewFresh
	status.Routes.Received = summarizeReceived(received, fresh)
	status.Routes.Best = api.BestCounts{Unsigned: best[model.RouteUnsigned], Local: best[model.RouteLocal]}
	status.Routes.Best.Valid, status.Routes.Best.Stale = splitValid(&best, fresh)
	return status
}

func (r *router) listPeers() []api.Peer {
	r.mutex.Lock()
	configured, fresh := r.peers, r.getViewStatus().State == viewFresh
	peers := make([]api.Peer, len(configured))
	for index, p := range configured {
		peers[index] = api.Peer{
			Name: p.config.Name, Address: p.config.Address, ASN: p.config.ASN, Role: p.config.Role, State: "idle",
			BGPsec: p.receivesBGPsec(), EstablishedCount: p.establishedCount,
			Received: summarizeReceived(p.source.GetCounts(), fresh), UpdatesReceived: p.updateCount, PrefixesSent: p.sentCount,
		}
		if p.output != nil {
			peers[index].EstablishedAt = p.establishedAt
			peers[index].AdvertisedCount, peers[index].QueuedCount = p.output.advertised.Len(), p.output.getQueuedCount()
		}
	}
	r.mutex.Unlock()
	for index, p := range configured {
		if connector := p.connector.Load(); connector != nil {
			status := connector.Status()
			peers[index].State, peers[index].LastError = status.State, status.LastError
		}
	}
	return peers
}

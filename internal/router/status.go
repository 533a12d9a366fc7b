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
	current := r.views.getAppliedSnapshot()
	if current.view == nil || current.view.Expired {
		return api.ViewStatus{State: viewExpired}
	}
	age := clock.Now() - current.view.ReadAt
	status := api.ViewStatus{
		State: viewExpired, Epoch: current.view.Position.Epoch, Serial: current.view.Position.Serial,
		AgeSeconds: age.Seconds(), KeyCount: current.keys.Len() - current.retired.Len(), ROACount: current.view.ROAs.Len(),
		ASPACount: current.GetASPAs().Len(),
	}
	if age < r.cycle.FreshnessLimit() {
		status.State = viewFresh
	} else if status.KeyCount > 0 || !r.config.BGPsec {
		status.State = viewStale
	}
	return status
}

// splitValid derives the stale state: verified routes that are not retired are valid only under a fresh view.
func splitValid(counts *rib.StateCounts, retiredCount int, fresh bool) (validCount, staleCount int) {
	if fresh {
		return counts[model.RouteValid] - retiredCount, 0
	}
	return 0, counts[model.RouteValid] - retiredCount
}

func summarizeReceived(counts rib.StateCounts, retiredCount int, fresh bool) api.ReceivedCounts {
	summary := api.ReceivedCounts{
		Retired: retiredCount, Unsigned: counts[model.RouteUnsigned], Pending: counts[model.RoutePending],
		Invalid:  counts[model.RouteInvalid] + counts[model.RouteOriginInvalid],
		Filtered: counts[model.RouteFiltered],
	}
	summary.Valid, summary.Stale = splitValid(&counts, retiredCount, fresh)
	return summary
}

func (r *router) describeView() api.ViewStatus {
	status := r.getViewStatus()
	status.Digest = r.views.getAppliedSnapshot().view.ComputeDigest()
	status.Caches = r.viewClient.CacheStatuses()
	status.ROASources = r.viewClient.ROASourceStatuses()
	status.Fallbacks = r.listFallbacks()
	return status
}

func (r *router) getStatus() (status api.RouterStatus) {
	r.table.Read(func(tx *rib.ReadTx) { status = r.readStatus(tx) })
	return status
}

func (r *router) readStatus(tx *rib.ReadTx) api.RouterStatus {
	statistics := tx.GetStatistics()
	counters := r.ingress.GetCounters()
	status := api.RouterStatus{
		Name: r.daemon.Name, ASN: r.config.ASN, BGPsec: r.config.BGPsec,
		SigningSKI: r.signing.getState().getSKI(), PeerCount: len(r.peers.listPeers()),
		LastChangeAt: statistics.LastChangeAt, LastResignAt: statistics.LastResignAt, View: r.getViewStatus(),
		Counters: api.RouterCounters{
			UpdatesReceived: counters.UpdateCount, ResignsReceived: counters.ResignCount, ResignSegments: counters.ResignSegmentCount,
			Verifications: counters.VerificationCount, Signatures: r.egress.GetSignatureCount(), BestChanges: statistics.BestChangeCount,
			SignatureLosses: statistics.SignatureLossCount,
		},
	}
	if statistics.SignatureLossCount > 0 {
		status.LastSignatureLoss = statistics.LastSignatureLoss.Netip()
	}
	received, retired := tx.GetCounts(r.importer.Source()).States, tx.CountRetiredRoutes()
	retiredCount := 0
	for _, p := range r.peers.listPeers() {
		retiredCount += retired.BySource[p.receiver.Source()]
		for state, count := range tx.GetCounts(p.receiver.Source()).States {
			received[state] += count
		}
		if p.isSynchronized(tx) {
			status.SynchronizedPeerCount++
		}
		if current := p.getLink(); current != nil {
			status.QueuedCount += current.sender.GetStatus(tx).QueuedCount + current.session.UnacknowledgedMarkers()
		}
	}
	best := statistics.BestCounts
	fresh := status.View.State == viewFresh
	status.Routes.Received = summarizeReceived(received, retiredCount, fresh)
	status.Routes.Best = api.BestCounts{Retired: retired.BestCount, Unsigned: best[model.RouteUnsigned], Local: best[model.RouteLocal]}
	status.Routes.Best.Valid, status.Routes.Best.Stale = splitValid(&best, retired.BestCount, fresh)
	return status
}

func (p *peer) readStatus(tx *rib.ReadTx, retiredCount int, fresh bool) api.Peer {
	history := p.sessions.Load()
	status := api.Peer{
		Name: p.config.Name, Address: p.config.Address, ASN: p.config.ASN, Role: p.config.Role, State: "idle",
		RouteServer: p.config.RouteServer, RouteServerClient: p.config.RouteServerClient, SkipRoleCheck: p.config.SkipRoleCheck,
		BGPsec: history.link.receivesBGPsec(), EstablishedCount: history.establishedCount,
		UpdatesReceived: p.receiver.GetUpdateCount(), PrefixesSent: history.sentCount, MaxPrefixes: p.receiver.GetPrefixLimit(),
		Received: summarizeReceived(tx.GetCounts(p.receiver.Source()).States, retiredCount, fresh),
	}
	if history.link != nil {
		sending := history.link.sender.GetStatus(tx)
		status.EstablishedAt = history.establishedAt
		status.AdvertisedCount, status.QueuedCount = sending.AdvertisedCount, sending.QueuedCount
		status.PrefixesSent += sending.SentCount
		status.Packed = history.link.sender.SendsPacked()
		status.UnconvertibleCount = sending.UnconvertibleCount
	}
	return status
}

func (r *router) listPeers() []api.Peer {
	var configured []*peer
	peers := []api.Peer{}
	fresh := r.getViewStatus().State == viewFresh
	r.table.Read(func(tx *rib.ReadTx) {
		configured = r.peers.listPeers()
		retired := tx.CountRetiredRoutes()
		for _, p := range configured {
			peers = append(peers, p.readStatus(tx, retired.BySource[p.receiver.Source()], fresh))
		}
	})
	for index, p := range configured {
		if connector := p.connector.Load(); connector != nil {
			status := connector.Status()
			peers[index].State = status.State
			peers[index].LastError = status.LastError
			peers[index].BFDState = status.BFDState
		}
		state := r.peerStates.getState(p.config.Name)
		peers[index].ShutDown, peers[index].Draining = state.IsShutDown, state.IsDraining
	}
	return peers
}

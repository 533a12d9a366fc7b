package router

import (
	"context"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/rib"
)

// stallChecksPerPoll is how often the peers' progress is read within one poll interval.
const stallChecksPerPoll = 4

// refreshStalledPeers sends a ROUTE-REFRESH to each peer that does not replace its routes under a draining or retired key.
func (r *router) refreshStalledPeers(ctx context.Context) error {
	for clock.Sleep(ctx, r.cycle.PollInterval()/stallChecksPerPoll) {
		ids := r.views.getAppliedSnapshot().retired.ListIDs()
		for _, probe := range r.viewClient.Probes() {
			ids = append(ids, probe.Key)
		}
		stalled := map[model.KeyID][]*peer{}
		for p, routeCounts := range r.countRoutesByPeer(ids) {
			if p.fallback.stalls.Advance(routeCounts, clock.Now()) {
				go p.requestRefresh() // The write to a peer that does not read ends with its session.
			}
			for id := range routeCounts {
				if p.fallback.stalls.IsStalled(id) {
					stalled[id] = append(stalled[id], p)
				}
			}
		}
		r.stalledPeers.Store(&stalled)
		if len(stalled) > 0 {
			notify.Send(r.signals.drain)
		}
	}
	return nil
}

// countRoutesByPeer returns, for every peer, its numbers of usable routes under those of ids that it uses.
func (r *router) countRoutesByPeer(ids []model.KeyID) map[*peer]map[model.KeyID]int {
	counts := map[*peer]map[model.KeyID]int{}
	r.table.Read(func(tx *rib.ReadTx) {
		ids = slices.DeleteFunc(ids, func(id model.KeyID) bool { return tx.GetKeyUsage(id).UsableCount == 0 })
		for _, p := range r.peers.listPeers() {
			counts[p] = map[model.KeyID]int{}
			for _, id := range ids {
				if count := tx.GetSourceKeyUsage(p.receiver.Source(), id).UsableCount; count > 0 {
					counts[p][id] = int(count)
				}
			}
		}
	})
	return counts
}

// requestRefresh asks the peer for its table, if it has a session and supports that.
func (p *peer) requestRefresh() {
	established := p.getLink()
	if established == nil || !established.session.AcceptsRefresh {
		return
	}
	session := established.session
	var messages []byte
	for family := range bgp.Family(bgp.FamilyCount) {
		if session.Encoding.BGPsec[family] {
			messages = bgp.AppendRouteRefresh(messages, family)
		}
	}
	p.logger.Info("requesting a route refresh: the peer does not replace its routes under a key that is being replaced")
	_ = session.Write(messages) // An error ends the session.
}

// findSkippedPeers returns the stalled peers whose routes do not hold the drain of probe.
func (r *router) findSkippedPeers(probe api.Probe) []*peer {
	if stalled := r.stalledPeers.Load(); stalled != nil && !probe.KeepsSignatures && !probe.Emergency {
		return (*stalled)[probe.Key]
	}
	return nil
}

func (r *router) listStalledPeers() (stalled []api.StalledPeer) {
	for _, probe := range r.viewClient.Probes() {
		if peers := r.findSkippedPeers(probe); len(peers) > 0 && len(stalled) < api.MaxStalledPeerCount {
			name := slices.MinFunc(peers, func(x, y *peer) int { return strings.Compare(x.config.Name, y.config.Name) }).config.Name
			stalled = append(stalled, api.StalledPeer{Key: probe.Key, Peer: shortenPeerName(name)})
		}
	}
	return stalled
}

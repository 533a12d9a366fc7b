package router

import (
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/drain"
	"pathseal.example/pathseal/internal/router/rib"
)

func describeProgress(progress *drain.Progress) *api.RouterDetails {
	return &api.RouterDetails{
		SentCount: progress.SentCount, RoutesPerSecond: progress.RoutesPerSecond,
		SlowestPeer: shortenPeerName(progress.Slowest.Peer), QueuedCount: progress.Slowest.QueuedCount,
	}
}

func shortenPeerName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), api.MaxReportedPeerNameLength)], "")
}

func (r *router) listOutputs() (outputs []drain.Output) {
	r.table.Read(func(tx *rib.ReadTx) {
		for _, current := range r.peers.listBGPsecLinks() {
			status := current.sender.GetStatus(tx)
			outputs = append(outputs, drain.Output{
				Session: probedSession{current.sender, current}, Peer: current.peer.config.Name,
				QueuedCount: status.QueuedCount, SentCount: status.SentCount,
			})
		}
	})
	return outputs
}

// completeDetails returns a copy of progress, which may be nil, with the current state of the peers.
func (r *router) completeDetails(progress *api.RouterDetails) *api.RouterDetails {
	var details api.RouterDetails
	if progress != nil {
		details = *progress
	}
	for _, current := range r.peers.listBGPsecLinks() {
		details.HoldTime = max(details.HoldTime, current.session.HoldTime)
		details.PeerIDs = append(details.PeerIDs, current.session.Remote.ReporterID)
	}
	slices.Sort(details.PeerIDs)
	details.PeerIDs = slices.Compact(details.PeerIDs)
	details.PeerIDs = details.PeerIDs[:min(len(details.PeerIDs), api.MaxReportedPeerCount)]
	for _, p := range r.peers.listPeers() {
		details.MatchesPathState = details.MatchesPathState || p.configuredPolicy.Load().MatchesPathState()
		cause := p.explainNoFallback()
		if cause != "" && details.NoFallback != api.CauseRejectsUnsigned && cause != details.NoFallback {
			details.NoFallback = cause
			details.NoFallbackPeer = shortenPeerName(p.config.Name)
		}
	}
	details.StalledPeers = r.listStalledPeers()
	return &details
}

// explainNoFallback returns the api.RouterDetails.NoFallback that is due to the peer.
func (p *peer) explainNoFallback() string {
	current := p.getLink()
	switch {
	case p.fallback.requiresBGPsec.Load(), p.configuredPolicy.Load().MayRejectUnsigned():
		return api.CauseRejectsUnsigned
	case current.receivesBGPsec() && !current.session.Remote.GracefulRestart:
		return api.CausePeerWithoutFallback
	}
	return ""
}

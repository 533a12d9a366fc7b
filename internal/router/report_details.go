package router

import (
	"strings"
	"time"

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

// completeDetails returns a copy of progress, which may be nil, with the current state of the key and the peers.
func (r *router) completeDetails(progress *api.RouterDetails, startedAt time.Time, offeredAt time.Duration) *api.RouterDetails {
	var details api.RouterDetails
	if progress != nil {
		details = *progress
	}
	details.SigningSKI, details.StartedAt = r.signing.getState().getSKI(), startedAt
	details.HasStandardView = !r.viewClient.HasPathsealCache()
	r.addSessions(&details, offeredAt)
	details.StalledPeers = r.listStalledPeers()
	return &details
}

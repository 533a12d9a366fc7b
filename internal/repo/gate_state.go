package repo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/report"
)

// This file connects the replicated state with the routers' reports, which only the leader holds.

// maxReportedFactInterval bounds the time until the leader stores what the reports say.
const maxReportedFactInterval = 2 * time.Second

// foreignPeersCommand replaces state.ForeignPeerRouters.
type foreignPeersCommand struct{ ReporterIDs []uint64 }

// updateGateInputs passes to the leader's gates what has changed in the state.
func (r *replica) updateGateInputs(previous, next *state, isLeaderNew bool) {
	if isLeaderNew || next.RosterVersion != previous.RosterVersion ||
		next.Ledger.GetMembershipPosition() != previous.Ledger.GetMembershipPosition() {
		r.reports.SetRouterList(next.listRouters())
	}
	if isLeaderNew || next.FormatVersion != previous.FormatVersion {
		r.reports.SetIslandsEnabled(next.hasAuthorityLogs())
	}
	if isLeaderNew || next.Ledger.GetExemptionPosition() != previous.Ledger.GetExemptionPosition() {
		var exemptions []report.Exemption
		for _, router := range next.Ledger.ListRouters(0) {
			if remaining := router.ExemptUntil.Sub(r.clock.GetTime()); remaining > 0 {
				exemptions = append(exemptions, report.Exemption{ASN: router.Member, Router: router.Name, Until: time.Now().Add(remaining)})
			}
		}
		r.reports.SetExemptions(exemptions)
	}
}

// checkExemption refuses a ledger.KindGatesExempted that would have no effect.
func (s *state) checkExemption(entry ledger.Entry) *ledger.Refusal {
	isNamed := func(router api.EnrolledRouter) bool { return router.Name == entry.Router }
	switch {
	case entry.Kind != ledger.KindGatesExempted || entry.Imported:
	case !s.hasAuthorityLogs():
		return &ledger.Refusal{Code: ledger.CodeInvalid, Text: "an exemption needs every replica to be upgraded"}
	case !slices.ContainsFunc(s.getPublisher(entry.Member).Roster.Routers, isNamed) &&
		!s.Ledger.GetRouter(entry.Member, entry.Router).Exemption.IsSet():
		return &ledger.Refusal{Code: ledger.CodeUnknown, Text: fmt.Sprintf("AS%d has no enrolled router %.64q", entry.Member, entry.Router)}
	}
	return nil
}

// storeReportedFacts runs on every replica and acts on the leader. The next round repeats a failed write.
func (r *replica) storeReportedFacts(ctx context.Context) error {
	for clock.Sleep(ctx, min(r.cycle.PollInterval(), maxReportedFactInterval)) {
		if view := r.view.Load(); view.leaderID == r.id && view.state.hasAuthorityLogs() {
			r.storeForeignPeers(ctx, view)
			r.storeResumedKeys(ctx, view)
		}
	}
	return nil
}

// storeForeignPeers keeps, for the next leader, which routers had a foreign BGPsec peer when they last
// reported. No other router can tell whether such a router still runs, so a silent one stays in the gates.
func (r *replica) storeForeignPeers(ctx context.Context, view *replicaView) {
	if reporterIDs, err := r.reports.ListForeignPeerRouters(); err == nil && !slices.Equal(reporterIDs, view.state.ForeignPeerRouters) {
		_, _ = r.proposeCommand(ctx, view, &command{ForeignPeers: &foreignPeersCommand{reporterIDs}}, nil)
	}
}

// storeResumedKeys records each router that has started since its key was replaced, and signs with that key. Its CA may be down.
func (r *replica) storeResumedKeys(ctx context.Context, view *replicaView) {
	var entries []ledger.Entry
	for _, use := range r.reports.ListKeyUses() {
		key, _ := view.state.Ledger.GetKey(use.ASN, use.SKI)
		hasReturned := key.Router == use.Router && !key.ReplacedAt.IsZero() && use.StartedAt.After(key.ReplacedAt)
		if hasReturned && key.IsInViews() && key.ResumedAt.IsZero() {
			entries = append(entries, ledger.Entry{Kind: ledger.KindKeyResumed, Member: use.ASN, Router: use.Router, ASN: key.ASN, SKI: use.SKI})
		}
	}
	if len(entries) == 0 {
		return
	}
	writer := ledger.Writer{Identity: ledger.WriterRepository, IsCA: true}
	if admitted, _ := view.state.admitEntries(writer, r.clock.GetTime(), entries...); admitted != nil {
		_, _ = r.proposeCommand(ctx, view, &command{Lease: view.state.getPublisher(0).Lease.ID, Ledger: admitted}, nil)
	}
}

package repo

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/rpki"
)

// alarmUpgradeIncomplete (warning) means that the named replica is down or not upgraded, so the repository keeps its earlier format.
// Action: Upgrade or replace it.
const alarmUpgradeIncomplete = "repo_upgrade_incomplete"

var errNoLedger = httpapi.Errorf(http.StatusNotImplemented, "the ledger starts once every replica runs this release")

// upgradeFormat raises a repository of an earlier release to maxFormatVersion, once every replica can read that.
// A recovery can bring back an earlier format, so it keeps watching.
func (r *replica) upgradeFormat(ctx context.Context) error {
	for {
		if r.view.Load().state.hasHostingFormat() {
			r.process.Alarms.Clear(alarmUpgradeIncomplete)
		}
		view, _ := r.waitForView(ctx, func(view *replicaView) bool { return hasLeader(view) && !view.state.hasHostingFormat() })
		if ctx.Err() != nil {
			return nil
		}
		var optional consensus.ReplicaSet
		if r.isUpgradeLost.Load() { // Every replica has been upgraded, and that client cannot continue with the earlier format.
			optional = view.status.Lineage.Absent
		}
		err := r.checkPeerFormats(ctx, maxFormatVersion, optional)
		if err == nil {
			_, err = r.commitCommand(ctx, r.buildUpgradeStep)
		}
		if err != nil {
			r.process.Alarms.Raise(alarmUpgradeIncomplete, daemon.SeverityWarning,
				fmt.Sprintf("the repository still has format version %d: %v", view.state.getFormatVersion(), err))
			clock.Sleep(ctx, r.electionTimeout)
		}
	}
}

func (r *replica) buildUpgradeStep(current *state) (*command, error) {
	switch {
	case current.hasHostingFormat():
		return nil, nil
	case current.hasLedger():
		return &command{StartsHostingFormat: true}, nil
	}
	return new(validator).buildLedgerStart(current, r.clock.GetTime())
}

// buildLedgerStart returns the command that records the certified members and their published keys.
func (v *validator) buildLedgerStart(current *state, now time.Time) (*command, error) {
	issuers, err := v.getIssuers(current)
	if err != nil || current.hasLedger() {
		return nil, err
	}
	o := &observer{current: current, issuers: issuers, now: now}
	o.addEntry(ledger.Entry{Kind: ledger.KindStarted})
	if !current.RecoveredAt.IsZero() {
		o.addEntry(ledger.Entry{Kind: ledger.KindHistoryGap, ExpiresAt: current.RecoveredAt, Reason: ledger.ReasonRecovery})
	}
	for _, asn := range slices.Sorted(maps.Keys(current.Publishers)) {
		if current.Publishers[asn].Membership == membershipRevoked {
			o.addEntry(ledger.Entry{
				Kind: ledger.KindMemberRevoked, Member: asn, Imported: true, Reason: "revoked before the ledger started",
			})
		}
	}
	for _, asn := range slices.Sorted(maps.Keys(issuers))[1:] {
		for _, certificate := range sortBySKI(issuers[asn]) {
			o.addEntry(ledger.Entry{
				Kind: ledger.KindMemberCertified, Member: asn, SKI: certificate.SKI, EnrolmentSKI: certificate.GetEnrolmentSKI(),
				OccurredAt: rpki.EstimateIssueTime(certificate.NotBefore, now), Estimated: true,
			})
		}
		point := current.loadPoint(asn, current.addRolloverKeys(asn, issuers[asn]))
		for _, certificate := range v.certificates.listRouterCertificates(asn, point) {
			o.addPublishedKey(asn, certificate)
			added := &o.entries[len(o.entries)-1]
			added.OccurredAt = rpki.EstimateIssueTime(certificate.validity.NotBefore, now)
			added.Estimated = true
		}
	}
	start := &ledgerCommand{Entries: o.entries, StartSerial: current.Position.Serial}
	return &command{Lease: current.getPublisher(0).Lease.ID, Ledger: start}, nil
}

package repo

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/rpki"
)

const alarmLedgerNotStarted = "ledger_not_started"

var errNoLedger = httpapi.Errorf(http.StatusNotImplemented, "the ledger starts once every replica runs this release")

// startLedger gives a repository of an earlier release its ledger, once every replica can read it.
func (r *replica) startLedger(ctx context.Context) error {
	defer r.process.Alarms.Clear(alarmLedgerNotStarted)
	for {
		view, _ := r.waitForView(ctx, hasLeader)
		if ctx.Err() != nil || view.state.hasLedger() {
			return nil
		}
		var optional consensus.ReplicaSet
		if r.isLedgerLost.Load() { // Every replica has been upgraded, and no CA that has read a ledger publishes without one.
			optional = view.status.Lineage.Absent
		}
		err := r.checkPeerFormats(ctx, ledgerFormatVersion, optional)
		if err == nil {
			_, err = r.commitCommand(ctx, func(current *state) (*command, error) {
				return new(validator).buildLedgerStart(current, time.Now())
			})
		}
		if err == nil {
			return nil
		}
		r.process.Alarms.Raise(alarmLedgerNotStarted, daemon.SeverityWarning, "the repository has no ledger yet: "+err.Error())
		select {
		case <-time.After(r.electionTimeout):
		case <-ctx.Done():
		}
	}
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

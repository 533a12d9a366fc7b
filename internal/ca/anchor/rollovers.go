package anchor

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
)

// keyRollover is a member's verified request for a certificate for its next CA key.
type keyRollover struct {
	asn         uint32
	previousSKI model.SKI
	next        *rpki.Certificate
	// isSwitched means that the member no longer needs its previous key.
	isSwitched bool
	api.Justification
}

// listEvents returns what state lacks of the rollover.
func (r keyRollover) listEvents(state federation.State, now time.Time) (events []authority.Event) {
	member, enrolmentSKI := state.Members[r.asn], model.SKI(r.next.GetEnrolmentSKI())
	if !member.IsEnrolledAs(enrolmentSKI) || member.Enrolment.Keys.Value[0].SKI != r.previousSKI || r.previousSKI == r.next.SKI ||
		member.IsKeyEnded(r.next.SKI, enrolmentSKI) {
		return nil
	}
	if !member.Enrolment.HasKey(r.next.SKI) {
		key := convertKey(r.next)
		key.Serial = nil
		events = append(events, federation.NewSuccessorCertification(r.asn, enrolmentSKI, key, now))
	}
	if r.isSwitched {
		replacement := federation.NewKeyReplacement(r.asn, r.previousSKI, now)
		replacement.SuspectedAt = r.SuspectedAt
		if ledger.ValidateReason(r.Reason) == nil { // A member's text must not make the repository refuse the trust anchor's commit.
			replacement.Reason = r.Reason
		}
		events = append(events, replacement)
	}
	return events
}

// readRollovers reports whether the members' rollovers have changed.
func (a *anchorDaemon) readRollovers(ctx context.Context) (isChanged bool, err error) {
	records, err := a.Repository.ListMemberRollovers(ctx)
	if err != nil && httpapi.GetStatus(err) != http.StatusNotFound {
		return false, err
	}
	a.reconcileMutex.Lock()
	defer a.reconcileMutex.Unlock()
	isChanged = !slices.EqualFunc(records, a.rolloverRecords, func(x, y api.CARolloverRecord) bool {
		return x.NewSKI == y.NewSKI && x.Phase == y.Phase
	})
	a.rolloverRecords = records
	return isChanged, nil
}

// verifyRollovers returns every valid rollover even if others fail. It requires reconcileMutex.
func (a *anchorDaemon) verifyRollovers() (rollovers []keyRollover, joined error) {
	for _, record := range a.rolloverRecords {
		succession, err := rpki.Succession(record.Succession).Verify()
		joined = errors.Join(joined, err)
		if err == nil && record.Phase != api.CAPhasePrepare {
			rollovers = append(rollovers, keyRollover{
				asn: record.ASN, previousSKI: succession.Previous.SKI, next: succession.Next, isSwitched: record.Phase == api.CAPhaseRevoke,
				Justification: api.Justification{Reason: record.Reason, SuspectedAt: record.SuspectedAt},
			})
		}
	}
	return rollovers, joined
}

// watchRollovers republishes when a member's CA key rollover advances.
func (a *anchorDaemon) watchRollovers(ctx context.Context) error {
	succeededAt := time.Now()
	for clock.Sleep(ctx, min(model.Cycle(a.Settings.Cycle.Duration()).PollInterval(), time.Second)) {
		isChanged, err := a.readRollovers(ctx)
		if err == nil {
			succeededAt = time.Now()
		}
		if err == nil || time.Since(succeededAt) > a.Settings.Cycle.Duration() {
			ca.SetErrorAlarm(a.Daemon.Alarms, ca.AlarmRepositoryUnreachable, daemon.SeverityWarning, err)
		}
		if isChanged {
			_ = a.reconcileState(ctx) // It raises an alarm.
		}
	}
	return nil
}

package anchor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/identity"
)

// GetInventory implements tlsauthority.Log.
func (a *anchorDaemon) GetInventory() (identity.Inventory, bool) {
	view := a.log.GetView()
	return view.State.Nodes, view.IsRead && view.Revision > 0
}

// AddRecords implements tlsauthority.Log.
func (a *anchorDaemon) AddRecords(ctx context.Context, records ...identity.CertificateRecord) error {
	_, err := commitToLog(ctx, a.log, func(state federation.State) []authority.Event {
		return state.ListNodeEvents(records, a.getClock().Now)
	})
	return err
}

// renewMembership is tlsauthority.Service.RenewMembership. It extends the resource certificate if that is due, and changes nothing else.
func (a *anchorDaemon) renewMembership(ctx context.Context, applicant identity.Applicant) error {
	if _, err := a.log.Synchronize(ctx); err != nil { // Another host may have revoked the member.
		return fmt.Errorf("read the federation's log: %w", err)
	}
	asn := applicant.Identity.ASN
	var refusal error
	_, err := commitToLog(ctx, a.log, func(state federation.State) []authority.Event {
		member, now := state.Members[asn], a.getClock().Now
		if refusal = member.CheckRenewal(applicant.KeyDigest, now); refusal != nil {
			return nil
		}
		schedule := tlsauthority.GetResourceSchedule(member.Enrolment.Validity.NotAfter, applicant.Terms)
		if !schedule.MayExtend(now) {
			return nil
		}
		validity := publisher.ComputeValidity(now.Truncate(time.Second), schedule.Lifetime)
		return []authority.Event{federation.NewRenewal(asn, member, federation.Validity(validity), now)}
	})
	return errors.Join(refusal, err)
}

package rollover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// simulatedEmergency is an emergency request as its operator knows it.
type simulatedEmergency struct {
	requestedAt time.Time
	// compromisedSKIs holds the keys that had been delivered at requestedAt.
	compromisedSKIs []model.SKI
	isAcknowledged  bool
}

func (s *simulation) checkInvariant(holds bool, violation string) {
	if !holds && s.violation == "" {
		s.violation = fmt.Sprintf("cycle %.2f: %s", float64(s.now.Sub(testStart))/float64(testCycle), violation)
	}
}

// checkProcess compares what a process shows and does after an input with the true state.
func (s *simulation) checkProcess(process *simulatedCA) {
	machine := process.machine
	for _, event := range machine.TakeEvents() {
		s.checkEvent(process, event)
	}
	for _, key := range machine.Keys {
		s.checkInvariant(machine.DescribeKey(key).State != api.KeyRevoked || s.repository.revoked[key.Serial],
			"a key is shown as revoked and is not on the CRL")
	}
	for _, r := range machine.Rollovers {
		if deadline := r.StageDeadline.UnixNano(); !r.StageDeadline.IsZero() {
			s.stagePublicationTimes[deadline] = cmp.Or(s.stagePublicationTimes[deadline], s.publicationTimes[r.NewSKI])
		}
		if emergency := s.emergencies[r.ID]; r.Durable && emergency != nil && !emergency.isAcknowledged {
			emergency.isAcknowledged = true
			s.counts[countEmergencies]++
			if r.Quarantine && s.liftRequestedAt.Before(emergency.requestedAt) && s.quarantinedAt.IsZero() {
				s.quarantinedAt = s.now
				s.counts[countQuarantines]++
			}
		}
	}
	if process == s.holder && machine.recovered {
		s.checkAges(&machine.State, !s.routerFaults)
	}
	s.checkSwitch(process)
}

// checkAges checks that no activation time is later than a binding one. A time that the repository
// has is always binding. One that was only shown is binding unless the router can lose its disk too.
func (s *simulation) checkAges(state *State, isBinding bool) {
	for _, key := range state.Keys {
		if earliest, found := s.activationTimes[key.SKI]; found {
			s.checkInvariant(!key.ActivatedAt.After(earliest), "the age of a key fell")
		}
		if isBinding && !key.ActivatedAt.IsZero() {
			s.activationTimes[key.SKI] = key.ActivatedAt
		}
	}
}

func (s *simulation) checkRecord(record *State) {
	s.checkAges(record, true)
	s.checkInvariant(findFirst(record.Keys, func(key *Key) bool { return key.PrivateKey != nil }) == nil, "a private key left the network")
	s.checkInvariant(s.quarantinedAt.IsZero() || record.Quarantined || record.hasQueuedQuarantine(),
		"an acknowledged quarantine was undone")
}

// checkPublication checks a key that a publication adds or keeps.
func (s *simulation) checkPublication(key *Key) {
	s.checkInvariant(!s.repository.revoked[key.Serial], "a revoked key was published again")
	s.checkInvariant(key.Certificate != nil, "a key without a certificate was published")
	s.publicationTimes[key.SKI] = cmp.Or(s.publicationTimes[key.SKI], s.now)
	issuedAt := key.ExpiresAt.Add(-CertificateLifetime)
	s.checkInvariant(s.quarantinedAt.IsZero() || !issuedAt.After(s.quarantinedAt), "a key was issued and published during a quarantine")
}

// checkSwitch checks the stage gate: every view holds a key before its delivery, unless that rollover's stage has timed out.
// While the owner holds a published key, a scheduled or ordered rollover has no timeout but that of isOrderSwitchDue.
func (s *simulation) checkSwitch(process *simulatedCA) {
	machine := process.machine
	r := machine.findRolloverInPhase(api.PhaseSwitch)
	if r == nil || s.switchedSKIs[r.NewSKI] {
		return
	}
	s.switchedSKIs[r.NewSKI] = true
	isUsable := func(ski model.SKI) bool { // The federation's revocation takes effect before the CA's publication.
		key, isRecorded := s.findRecordedKey(ski)
		return s.repository.hasKey(ski) && (!isRecorded || key.Cause != ledger.CauseFederation)
	}
	holdsPublishedKey := isUsable(s.ownerStatus.DeliveredSKI) || isUsable(s.ownerStatus.SigningSKI)
	// No process can know of a restore that follows the owner's last response to it.
	if process.hasSeenEmptiedOwner && !s.ownerRestoredAt.Before(process.ownerRespondedAt) {
		holdsPublishedKey = false
	}
	if s.isOrderSwitchDue(machine, r.NewSKI) {
		return
	}
	isStrict := r.isOrdered() || !r.Emergency && r.Actor != ActorRecovery
	if isStrict && holdsPublishedKey && s.repository.hasKey(r.NewSKI) {
		s.counts[countStrictSwitches]++
		for _, router := range slices.Concat(s.routers, s.foreignRouters) {
			s.checkInvariant(router.view.hasKey(r.NewSKI), "switch to a key that a view lacks, although the owner has a usable key")
		}
	}
	if s.routerFaults {
		return
	}
	s.counts[countSwitches]++
	hasTimedOut := s.hasStageTimedOut(machine, r)
	for _, router := range s.routers {
		// A successor may have revoked the key of a superseded process.
		s.checkInvariant(router.view.hasKey(r.NewSKI) || hasTimedOut || !s.repository.hasKey(r.NewSKI), "switch to a key that a view lacks")
	}
}

// hasStageTimedOut allows two cycles from the key's publication, after which any view without it is stale. An expedited emergency,
// and a rollover that makes up for the switch of one, get a tenth of a cycle, which neither a repeated request nor the
// replacement of the standby postpones. An emergency waits as long for the acknowledgement of its publication.
func (s *simulation) hasStageTimedOut(machine *Machine, r *Rollover) bool {
	hasMissedSwitch := func(other *Rollover) bool { return other.isExpedited() && other.SwitchResult == api.SwitchUnreachable }
	switch {
	case r.Emergency && !machine.FindKey(r.NewSKI).IsAcknowledged():
		return s.now.Sub(cmp.Or(r.firstStartedAt, r.StartedAt)) >= testCycle/10
	case !r.Emergency && r.StageDeadline.IsZero(), !r.isExpedited() && !slices.ContainsFunc(machine.Rollovers, hasMissedSwitch):
		return s.now.Sub(s.publicationTimes[r.NewSKI]) >= 2*testCycle
	}
	publishedAt := clock.SelectEarliestSet(s.publicationTimes[r.NewSKI], s.stagePublicationTimes[r.StageDeadline.UnixNano()])
	return s.now.Sub(publishedAt) >= testCycle/10
}

// isRestoredOwnerSwitchDue reports whether event ends the stage of a recovery, after a tenth of a cycle, while a restore has left
// the owner with a key that an emergency is about to revoke.
func (s *simulation) isRestoredOwnerSwitchDue(event api.KeyEvent) bool {
	isCompromised := false
	for _, emergency := range s.emergencies {
		isCompromised = isCompromised ||
			emergency.requestedAt.Before(s.ownerRestoredAt) && slices.Contains(emergency.compromisedSKIs, s.ownerStatus.DeliveredSKI)
	}
	return isCompromised && event.Rollover.Actor == ActorRecovery && event.Rollover.NewSKI == event.SKI &&
		s.now.Sub(s.publicationTimes[event.SKI]) >= testCycle/10
}

// knowsHistory reports whether the process can know that no other process has delivered the key ski.
func (c *simulatedCA) knowsHistory(ski model.SKI) bool {
	return slices.Contains(c.createdSKIs, ski) || c.hasSeenRouterKey && !c.isTakeover
}

// checkDelivery checks the recovery rule: a key that a router has held and replaced is never activated again.
func (s *simulation) checkDelivery(process *simulatedCA, ski model.SKI) {
	s.checkInvariant(process.knowsHistory(ski), "a key of unknown history was delivered from a disk")
	if process.lease.Compare(s.highestOwnerLease) < 0 {
		return // The router has lost the newer lease with its disk, so it cannot recognise a superseded process.
	}
	if index := slices.Index(s.deliveredSKIs, ski); index < 0 {
		s.deliveredSKIs = append(s.deliveredSKIs, ski)
	} else {
		s.checkInvariant(index == len(s.deliveredSKIs)-1, "a replaced key was delivered again")
	}
}

// checkDrained checks a scheduled revocation when the lease holder decides on it, and when any process
// publishes it. A superseded process can decide wrongly, and must not publish that after a later takeover.
func (s *simulation) checkDrained(ski model.SKI) {
	for _, router := range slices.Concat(s.routers, s.foreignRouters) {
		s.checkInvariant(s.countDependentRoutes(router, ski) == 0, "revocation of a key that a route depends on")
	}
}

// checkEvent checks the drain gate and the result of emergencies.
func (s *simulation) checkEvent(process *simulatedCA, event api.KeyEvent) {
	if key := process.machine.FindKey(event.SKI); event.Type == api.EventRevocationRequested && process == s.holder && !s.hasOwnerLostDisk {
		r := process.machine.findRetiringRollover(key, api.PhaseRevoke)
		if r != nil && r.DrainResult == api.DrainComplete {
			s.counts[countCompleteDrains]++
			s.checkDrained(event.SKI)
		}
	}
	switch {
	case event.Type == api.EventGateOverridden:
		s.checkInvariant(s.isOrderSwitchDue(process.machine, event.SKI) || s.isRestoredOwnerSwitchDue(event), "a gate was overridden")
	case event.Type == api.EventRevocationRequested && process.machine.FindKey(event.SKI).RevokedBy.IsOrdered && process == s.holder:
		s.checkOrderedRevocation(process.machine.FindKey(event.SKI))
	case event.Type == api.EventRolloverStarted && event.Emergency:
		standby := process.machine.findKeyInState(api.KeyStandby)
		s.checkInvariant(standby == nil || process.knowsHistory(standby.SKI), "an emergency kept a standby of unknown history")
	case event.Type == api.EventRevocationRequested && !event.Emergency && !s.routerFaults && process == s.holder:
		s.counts[countRevocations]++
		s.checkDrained(event.SKI)
	case event.Type == api.EventRolloverFinished && event.Rollover.Phase == api.PhaseDone && s.emergencies[event.Rollover.ID] != nil:
		isPublished := slices.ContainsFunc(s.emergencies[event.Rollover.ID].compromisedSKIs, s.repository.hasKey)
		s.checkInvariant(!isPublished, "an emergency finished and left an earlier key published")
	}
}

// isConverged reports whether every rollover has finished, and the repository holds either
// the key in use and a staged standby or, for a quarantined router, nothing.
func (s *simulation) isConverged() bool {
	if s.holder == nil || s.holder != s.holder.host.process || !s.holder.machine.contact.observed {
		return false
	}
	status := s.holder.machine.GetStatus(s.now)
	if status.ReplacementSuspended && !s.holder.machine.HasEmergency() {
		s.submitRequest(s.holder, api.RolloverRequest{Emergency: true}) // The operator responds to the alarm.
	}
	if status.Current != nil || status.Quarantined {
		return status.Current == nil && len(s.repository.published) == 0
	}
	return len(s.repository.published) == 2 && status.StandbyStaged && s.repository.hasKey(status.StandbySKI) &&
		s.repository.hasKey(status.ActiveSKI) && s.ownerStatus.SigningSKI == status.ActiveSKI
}

// checkFinalState checks that every acknowledged request has taken effect.
func (s *simulation) checkFinalState() {
	s.checkInvariant(s.quarantinedAt.IsZero() || len(s.repository.published) == 0, "a quarantined router has a published key")
	for _, emergency := range s.emergencies {
		isPublished := slices.ContainsFunc(emergency.compromisedSKIs, s.repository.hasKey)
		s.checkInvariant(!emergency.isAcknowledged || !isPublished, "an acknowledged emergency left an earlier key published")
	}
}

package repo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/repo/consensus"
)

// alarmRestoreFailed (critical) means that the writes that a recovery left out are not restored yet. The replica retries. Action: If the
// text names a network, start its CA.
const alarmRestoreFailed = "repo_restore_failed"

// concernsOneNetwork reports whether err, the result of a merge, is nil or need not delay another network's writes.
func concernsOneNetwork(err error) bool {
	status := httpapi.GetStatus(err)
	return err == nil || status == http.StatusTooManyRequests || status == http.StatusTooEarly || status == http.StatusNotImplemented ||
		errors.Is(err, errPointNotRestored) || errors.Is(err, errMergeConflicts)
}

// saveSuperseded keeps the content of disk, which a later epoch is about to replace, for runRestoration.
func (r *replica) saveSuperseded(disk *consensus.DiskState) error {
	snapshot, err := r.storage.ResolveSnapshot(disk.Snapshot.Data)
	if err != nil {
		return err
	}
	disk.Snapshot.Data = snapshot
	content, err := replayLog(*disk)
	if err != nil {
		return err
	}
	data, err := encodeState(content)
	if err != nil {
		return err
	}
	return r.storage.SaveSuperseded(data)
}

// runRestoration adds to each epoch the writes that it lacks because this replica was absent from its first start.
func (r *replica) runRestoration(ctx context.Context) error {
	for restoredEpoch := uint64(0); ; {
		view, _ := r.waitForView(ctx, func(view *replicaView) bool { return hasLeader(view) && view.state.Position.Epoch != restoredEpoch })
		if ctx.Err() != nil {
			return nil
		}
		err := r.restoreSupersededStates(ctx)
		if err == nil {
			r.process.Alarms.Clear(alarmRestoreFailed)
			restoredEpoch = view.state.Position.Epoch
			continue
		}
		r.process.Alarms.Raise(alarmRestoreFailed, daemon.SeverityCritical,
			"writes that `repo recover` left out are not restored yet: "+err.Error())
		select {
		case <-time.After(r.electionTimeout):
		case <-ctx.Done():
		}
	}
}

func (r *replica) restoreSupersededStates(ctx context.Context) error {
	for {
		data, err := r.storage.ReadSuperseded()
		if data == nil || err != nil {
			return err
		}
		superseded, err := decodeState(data)
		if err == nil {
			if superseded.hasAuthorityLogs() {
				r.isUpgradeLost.Store(true)
			}
			err = r.restoreState(ctx, superseded)
		}
		if err == nil {
			err = r.storage.RemoveSuperseded(data)
		}
		if err != nil {
			return err
		}
		r.process.Logger.Info("writes of an earlier epoch restored", "epoch", superseded.Position.Epoch)
	}
}

// restoreState merges superseded, as any other holder's copy.
func (r *replica) restoreState(ctx context.Context, superseded *state) error {
	merges := []func() error{func() error {
		return r.mergeTrust(ctx, api.Trust{TLSUpdate: superseded.Trust.TLSUpdate, Successions: superseded.Trust.Successions})
	}}
	for _, name := range superseded.RetiredNames {
		merges = append(merges, func() error {
			return r.commitMerged(ctx, func(current *state) (*command, error) { return current.buildLostReplacement(superseded, name) })
		})
	}
	v := &validator{superseded: &superseded.Ledger}
	for _, asn := range slices.Sorted(maps.Keys(superseded.Publishers)) {
		owner := superseded.Publishers[asn]
		for _, sequence := range owner.Log.Chain.ListSequences() {
			merges = append(merges, func() error {
				id := authority.ID{ASN: asn, Enrolment: owner.Log.Enrolment}
				_, err := r.mergeLog(ctx, v, api.LogPush{Log: id, Commits: authority.ListContents(sequence, math.MaxInt)}, false)
				return err
			})
		}
		merges = append(merges, func() error {
			rollover := api.AttestedRollover{CARolloverRecord: superseded.Trust.Rollovers[asn]}
			return r.mergePoint(ctx, v, api.ArchivedPoint{ASN: asn, Objects: owner.Objects, Rollover: rollover})
		})
	}
	var failures error
	for _, merge := range merges {
		err := merge()
		if !concernsOneNetwork(err) {
			return err
		}
		failures = errors.Join(failures, err)
	}
	// The entries come last, because the certificate of a key that they revoke could not be published after them.
	return errors.Join(failures, r.restoreEntries(ctx, &superseded.Ledger))
}

// buildLostReplacement returns the command that retires name as superseded has, or nil if name is no replica of s.
func (s *state) buildLostReplacement(superseded *state, name string) (*command, error) {
	index := slices.Index(s.ReplicaNames, name)
	if index < 0 {
		return nil, nil
	}
	newName, isRecorded := superseded.ReplacementNames[name]
	if !isRecorded { // An earlier release has stored superseded.
		if index >= len(superseded.ReplicaNames) {
			return nil, fmt.Errorf("the replacement of replica %q is unknown", name)
		}
		newName = superseded.ReplicaNames[index]
	}
	replacement := api.ReplicaReplacement{OldName: name, NewName: newName}
	return &command{Replacement: &replacement}, s.checkReplacement(replacement)
}

// copyOriginalRevocation gives a revocation that is derived from a restored point the details that it had in superseded.
// The restored entry of a key follows with the cause, but keeps the time of this one. That of a member has no effect.
func copyOriginalRevocation(derived *ledger.Entry, superseded *ledger.State) {
	switch derived.Kind {
	case ledger.KindKeyRevoked:
		key, _ := superseded.GetKey(derived.Member, derived.SKI)
		derived.OccurredAt = key.Revocation.At
	case ledger.KindMemberRevoked:
		if original := findMemberRevocation(superseded, derived.Member, derived.EnrolmentSKI); original != nil {
			derived.OccurredAt, derived.SuspectedAt = original.GetEventTime(), original.SuspectedAt
			derived.Actor, derived.Reason = original.Actor, original.Reason
		}
	}
}

// findMemberRevocation returns the first revocation of an enrolment, or nil.
func findMemberRevocation(recorded *ledger.State, asn uint32, enrolmentSKI model.SKI) *ledger.Entry {
	entries, _ := recorded.ListEntries(ledger.Query{Member: asn, Kinds: []ledger.Kind{ledger.KindMemberRevoked}}, math.MaxInt)
	if index := slices.IndexFunc(entries, func(entry ledger.Entry) bool { return entry.EnrolmentSKI == enrolmentSKI }); index >= 0 {
		return &entries[index]
	}
	return nil
}

func (r *replica) restoreEntries(ctx context.Context, superseded *ledger.State) error {
	current := r.view.Load().state
	lost := superseded.ListLostEntries(&current.Ledger)
	if len(lost) > 0 && !current.hasLedger() {
		return errNoLedger
	}
	return restoreEntriesByMember(lost, func(entries []ledger.Entry) error { return r.commitRestoredEntries(ctx, entries) })
}

// restoreEntriesByMember passes each member's entries to commit, since a write of any member that a command concerns makes it conflict.
// If that fails, it passes the federation's decisions about that member alone, which conflict less.
func restoreEntriesByMember(lost []ledger.Entry, commit func([]ledger.Entry) error) (failures error) {
	entriesByMember := map[uint32][]ledger.Entry{}
	for _, entry := range lost {
		entriesByMember[entry.Member] = append(entriesByMember[entry.Member], entry)
	}
	for _, asn := range slices.Sorted(maps.Keys(entriesByMember)) {
		err := commit(entriesByMember[asn])
		if !concernsOneNetwork(err) {
			return err
		} else if err != nil {
			decisions := slices.DeleteFunc(entriesByMember[asn], func(entry ledger.Entry) bool {
				return !slices.Contains(ledger.FederationKinds, entry.Kind)
			})
			failures = errors.Join(failures, fmt.Errorf("AS%d: %w", asn, err), commit(decisions))
		}
	}
	return failures
}

func (r *replica) commitRestoredEntries(ctx context.Context, lost []ledger.Entry) error {
	for entries := range slices.Chunk(lost, api.MaxLedgerAppendCount) {
		if err := r.mergeEntries(ctx, 0, func(*state) []ledger.Entry { return entries }); err != nil {
			return err
		}
	}
	return nil
}

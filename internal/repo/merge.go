package repo

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// The merges add what a holder has and the repository lacks, under the rules for the owner's own writes. So they undo no later write,
// and can be repeated. A holder runs them in this order: the trust, and then the log and the point of the federation and of each member.

// errPointNotRestored reports a point that is later than the published one, so its revocations are missing until its CA publishes.
var errPointNotRestored = errors.New("the ledger refuses the later publication point")

// maxMergeAttempts limits how often a member's concurrent writes can make one command conflict, before the next member's turn.
const maxMergeAttempts = 16

var errMergeConflicts = errors.New("a member's concurrent writes keep conflicting with the merge")

func (r *replica) mergeTrust(ctx context.Context, held api.Trust) error {
	return r.commitMerged(ctx, func(current *state) (*command, error) {
		tlsUpdate, err := r.process.Credentials.MergeTrustUpdates(current.Trust.TLSUpdate, held.TLSUpdate)
		if err != nil {
			return nil, err
		}
		trust, err := current.buildTrustCommand(tlsUpdate, held.Successions)
		if trust == nil {
			return nil, err
		}
		return &command{Trust: trust}, nil
	})
}

// mergeLog verifies attestations if isFromCache, because every other holder could have written an operator's commit itself.
func (r *replica) mergeLog(ctx context.Context, v *validator, push api.LogPush, isFromCache bool) (result api.LogPushResult, err error) {
	commits, sequence, err := authority.DecodeSequence(push.Log, push.Commits)
	if err != nil {
		return result, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	var checkOperatorCommit func(*authority.Commit) error
	if isFromCache {
		checkOperatorCommit = r.verifyOperatorCommit
	}
	for isMerged := false; !isMerged && err == nil; {
		_, err = r.commitCommand(ctx, func(current *state) (*command, error) {
			issuers, err := v.getLogIssuers(current)
			if err != nil {
				return nil, err
			}
			proposal, err := current.buildLogMerge(issuers, push.Log, commits, sequence, checkOperatorCommit, r.clock.GetTime())
			result, isMerged = api.LogPushResult{Epoch: current.Position.Epoch}, proposal == nil
			if httpapi.GetStatus(err) == http.StatusForbidden {
				result.Refusal, err = err.Error(), nil
			}
			return proposal, err
		})
	}
	return result, err
}

// mergePoint needs a validator with a superseded ledger, which is empty if the holder has none.
func (r *replica) mergePoint(ctx context.Context, v *validator, held api.ArchivedPoint) error {
	err := r.commitMerged(ctx, func(current *state) (*command, error) {
		if held.Rollover.Version <= current.Trust.Rollovers[held.ASN].Version {
			return nil, nil
		}
		return &command{ASN: held.ASN, Trust: &trustCommand{Rollover: &held.Rollover.CARolloverRecord}}, current.checkNotRevoked(held.ASN)
	})
	if err != nil || len(held.Objects) == 0 {
		return err
	}
	return r.commitMerged(ctx, func(current *state) (*command, error) {
		changes := publication.DiffObjects(current.getPublisher(held.ASN).Objects, held.Objects)
		proposal, err := v.buildCommand(current, held.ASN, changes, r.clock.GetTime())
		if proposal == nil {
			return nil, err
		}
		if err := r.usages.checkQuotas(current, held.ASN, held.Objects, changes); err != nil {
			return nil, fmt.Errorf("%w of AS%d: %w", errPointNotRestored, held.ASN, err)
		}
		return proposal, nil
	})
}

// commitMerged commits the result of build under its network's current lease.
// An error of build other than errPointNotRestored means that a later write has replaced this one, and is only logged.
func (r *replica) commitMerged(ctx context.Context, build func(*state) (*command, error)) error {
	attemptCount := 0
	_, err := r.commitCommand(ctx, func(current *state) (*command, error) {
		if attemptCount++; attemptCount > maxMergeAttempts {
			return nil, errMergeConflicts
		}
		proposal, err := build(current)
		if errors.Is(err, errPointNotRestored) {
			return nil, err
		} else if err != nil {
			r.process.Logger.Info("write of an earlier epoch not restored", "reason", err)
			return nil, nil
		}
		if proposal != nil {
			proposal.Lease = current.getPublisher(proposal.ASN).Lease.ID
		}
		return proposal, nil
	})
	return err
}

package cli

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
)

const (
	// admissionTimeout is how long the replicas have to store a revocation record after the drain.
	admissionTimeout = 5 * time.Second
	// leaderTimeout is how long --wait waits for a leader once isRevokedWithoutLeader holds.
	leaderTimeout = 10 * time.Second
)

// hasSwitchedToStandby also proves that no successor of the CA has given the router a key, since the router would refuse this one.
func hasSwitchedToStandby(rollover api.Rollover) bool {
	return rollover.Emergency && !rollover.AllKeys && !rollover.Quarantine &&
		(rollover.SwitchResult == api.SwitchSigning || rollover.SwitchResult == api.SwitchUnsigned)
}

// isRevokedWithoutLeader reports whether an unfinished emergency has had all effects that the loss of its CA could otherwise undo.
func isRevokedWithoutLeader(rollover api.Rollover) bool {
	return rollover.IsOldKeyRevoked && hasSwitchedToStandby(rollover)
}

// waitForRevocationRecord follows an emergency that has failed to become durable, with notDurable, for as long as
// isRevokedWithoutLeader can still come to hold. The drain ends on a deadline.
func (f *rolloverFollower) waitForRevocationRecord(ctx context.Context, notDurable error) (rollover api.Rollover, err error) {
	var drainSeenAt time.Time
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, rolloverRetryDelay) {
		rollover = api.Rollover{}
		pollContext, cancel := context.WithTimeout(ctx, rolloverPollTimeout)
		err := f.authority.Get(pollContext, api.PathRollovers+"/"+url.PathEscape(f.request.ID), &rollover)
		cancel()
		switch {
		case err != nil:
			return rollover, notDurable
		case rollover.Durable || isRevokedWithoutLeader(rollover):
			return rollover, nil
		case rollover.IsOldKeyRevoked:
			return rollover, fmt.Errorf("key %s is revoked, but %w", rollover.OldSKI, notDurable)
		case rollover.Phase == api.PhaseDrain && hasSwitchedToStandby(rollover):
			if drainSeenAt.IsZero() {
				f.printLine(rollover, "drain: "+joinClauses("the request is not durable yet", describeDeadline(rollover.Deadline)))
			}
			drainSeenAt = time.Now()
		case time.Since(drainSeenAt) > admissionTimeout:
			return rollover, notDurable
		}
	}
	return rollover, notDurable
}

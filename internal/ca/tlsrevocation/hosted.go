package tlsrevocation

import (
	"context"
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// maxHostedRetryDelay bounds the delay between two attempts of a hosted CA.
const maxHostedRetryDelay = 10 * time.Second

// RunHosted is Run for a hosted CA, whose directory no command changes or reads. At its start and after each signal on pending, it
// publishes the authority's revocations unless the hosting process has them from the repository. That process restores lost ones.
func RunHosted(ctx context.Context, process *daemon.Daemon, repository Repository, pending <-chan struct{}, directory string) {
	backOff := retry.NewBackOff(maxHostedRetryDelay)
	for ctx.Err() == nil {
		var timeout <-chan time.Time
		if err := publishHostedRevocations(ctx, process, repository, directory); err == nil {
			process.Alarms.Clear(alarmPending)
			backOff.Reset()
		} else if ctx.Err() == nil {
			process.Alarms.Raise(alarmPending, daemon.SeverityWarning, fmt.Sprint("the repository lacks TLS revocations: ", err))
			timeout = time.After(backOff.NextBackOff())
		}
		select {
		case <-pending:
			process.Alarms.Raise(alarmPending, daemon.SeverityWarning, "the repository has not confirmed a TLS revocation")
		case <-timeout:
		case <-ctx.Done():
		}
	}
}

func publishHostedRevocations(ctx context.Context, process *daemon.Daemon, repository Repository, directory string) error {
	authority, err := identity.LoadAuthority(directory)
	if err != nil || process.Credentials.HasRevocationsOf(authority) {
		return err
	}
	trust, err := publishRevocations(ctx, repository, authority)
	if err != nil {
		return err
	}
	return process.Credentials.ApplyTrustUpdate(trust.TLSUpdate)
}

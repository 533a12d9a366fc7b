package hosting

import (
	"context"
	"errors"
	"os"

	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// The standby runs no CA, but its disk has the members' logs as of when it was active, which a recovery may have lost since.

// observePossibleLoss counts the first answer of the repository, a recovery and a visible rollback. Only runWatch calls it.
func (h *host) observePossibleLoss(changes api.MemberChanges) {
	if last := h.lastChanges; last == nil || changes.HostingLease != last.HostingLease || changes.LedgerPosition < last.LedgerPosition {
		h.possibleLossCount.SetValue(h.possibleLossCount.GetValue() + 1)
	}
	h.lastChanges = &changes
}

// holdLogs pushes what the repository lacks of the member's stored logs, now and after each possible loss, until ctx ends.
func (t *tenant) holdLogs(ctx context.Context) {
	counter := &t.host.possibleLossCount
	for handledCount := uint64(0); counter.WaitForValue(ctx, handledCount+1, nil) == nil; {
		lossCount := counter.GetValue()
		if err := t.pushLogs(ctx); err == nil {
			handledCount = lossCount
		} else if !clock.Sleep(ctx, t.host.getScanInterval()) { // observeLease reports an unreachable repository.
			return
		}
	}
}

// pushLogs leaves the files as they are, and keeps nothing in memory.
func (t *tenant) pushLogs(ctx context.Context) (err error) {
	select {
	case t.host.startSlots <- struct{}{}:
		defer func() { <-t.host.startSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	settings := t.host.Settings
	directory := settings.GetMemberDataDirectory(t.asn)
	entries, _ := os.ReadDir(directory) // It does not exist unless the process has run the member's CA.
	for _, entry := range entries {
		if id, isLog := logclient.ParseFileName(entry.Name()); isLog && id.ASN == t.asn {
			credentials, _ := t.getCredentials()
			repository := publication.NewClient(credentials, settings.Repository, settings.Cycle.Duration())
			log, _ := logclient.Open(logclient.Options[struct{}]{ // It fails only without Fold or IsTrustedKey.
				ID: id, Fold: logclient.NoFold{}, Repository: repository, Directory: directory, Logger: t.host.Daemon.Logger,
				IsTrustedKey: func(model.SKI) bool { return true }, // The repository verifies a push.
			})
			_, logErr := log.Synchronize(ctx)
			repository.Close()
			err = errors.Join(err, logErr)
		}
	}
	return err
}

package dashboard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/operator/health"
)

// maxCheckedKeyCount bounds the revoked keys that each report of a router asks about.
const maxCheckedKeyCount = 4

// ledgerReader reads the ledger in the background, so that a slow repository delays no snapshot.
type ledgerReader struct {
	mutex      sync.Mutex
	report     health.LedgerReport
	receivedAt time.Time
	// compromisedKeys is from the last read that succeeded.
	compromisedKeys []ledger.Key
	// refreshed is nil unless a read is running, and closes when it ends.
	refreshed chan struct{}
}

func (r *ledgerReader) collectReport(ctx context.Context, daemons *fleet.Fleet) health.LedgerReport {
	select {
	case <-r.startRead(context.WithoutCancel(ctx), daemons):
	case <-time.After(collectionTimeout):
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.receivedAt) > health.LedgerTimeout+collectionTimeout {
		return health.LedgerReport{Error: cmp.Or(r.report.Error, "the repository has not answered yet"), NotListed: r.report.NotListed}
	}
	return r.report
}

// listRevokedSince returns the last maxCheckedKeyCount compromised keys that were revoked after viewReadAt, as of the last read.
func (r *ledgerReader) listRevokedSince(viewReadAt time.Time) []ledger.Key {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.compromisedKeys), func(key ledger.Key) bool { return key.Revocation.At.Before(viewReadAt) })
}

// startRead returns a channel that closes when the running read ends.
func (r *ledgerReader) startRead(ctx context.Context, daemons *fleet.Fleet) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.refreshed == nil {
		r.refreshed = make(chan struct{})
		go r.refreshReport(ctx, daemons)
	}
	return r.refreshed
}

func (r *ledgerReader) refreshReport(ctx context.Context, daemons *fleet.Fleet) {
	report := health.FetchLedgerReport(ctx, daemons)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report = report
	if report.Error == "" {
		r.compromisedKeys = report.CompromisedKeys[:min(len(report.CompromisedKeys), maxCheckedKeyCount)]
	}
	r.receivedAt = time.Now()
	close(r.refreshed)
	r.refreshed = nil
}

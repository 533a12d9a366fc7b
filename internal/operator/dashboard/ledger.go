package dashboard

import (
	"cmp"
	"context"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// phaseRequested is the phase of an emergency that only the ledger reports.
const phaseRequested = "requested"

// LedgerReport is what the ledger says about the present. It covers the members whose CAs are down or not listed.
type LedgerReport struct {
	// Error is why Keys is empty.
	Error string `json:"error,omitempty"`
	// Keys has one element per enrolled router. Its limit is the federation's.
	Keys []api.RolloverStatus `json:"keys"`
}

// ledgerReader reads the ledger in the background, so that a slow repository delays no snapshot.
type ledgerReader struct {
	mutex  sync.Mutex
	report LedgerReport
	// refreshed is nil unless a read is running, and closes when it ends.
	refreshed chan struct{}
}

func (r *ledgerReader) collectReport(ctx context.Context, daemons *fleet.Fleet) LedgerReport {
	r.mutex.Lock()
	if r.refreshed == nil {
		r.refreshed = make(chan struct{})
		go r.refreshReport(context.WithoutCancel(ctx), daemons)
	}
	refreshed := r.refreshed
	r.mutex.Unlock()
	select {
	case <-refreshed:
	case <-time.After(collectionTimeout):
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.Keys == nil {
		return LedgerReport{Error: cmp.Or(r.report.Error, "no answer yet"), Keys: []api.RolloverStatus{}}
	}
	return r.report
}

func (r *ledgerReader) refreshReport(ctx context.Context, daemons *fleet.Fleet) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	summary, err := daemons.FetchLedgerSummary(ctx, time.Now())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.report = LedgerReport{Error: err.Error()}
	} else {
		r.report = LedgerReport{Keys: listKeyStatuses(summary)}
	}
	close(r.refreshed)
	r.refreshed = nil
}

func listKeyStatuses(summary ledger.Summary) []api.RolloverStatus {
	members, keys := map[uint32]ledger.Member{}, map[model.KeyID]ledger.Key{}
	for _, member := range summary.Members {
		members[member.ASN] = member
	}
	for _, key := range summary.Keys {
		keys[model.KeyID{ASN: key.Member, SKI: key.SKI}] = key
	}
	statuses := []api.RolloverStatus{}
	for _, router := range summary.Routers {
		if router.Decommission.IsSet() || !members[router.Member].IsCertified() {
			continue
		}
		key := keys[model.KeyID{ASN: router.Member, SKI: router.ActiveSKI}]
		status := api.RolloverStatus{
			ASN: cmp.Or(key.ASN, router.Member), Router: router.Name, Current: findEmergency(summary.Emergencies, router),
			Frozen: members[router.Member].Freeze.IsSet(), Quarantined: router.Quarantine.IsSet(),
		}
		if key.IsInViews() {
			status.ActiveSKI, status.ActivatedAt = key.SKI, key.ActivatedAt
			status.OverdueAt = key.ActivatedAt.Add(ledger.MaxKeyLifetime)
			status.Overdue = summary.Time.After(status.OverdueAt)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// findEmergency returns the oldest unfinished emergency of router, or nil.
func findEmergency(emergencies []ledger.Emergency, router ledger.Router) *api.Rollover {
	for _, emergency := range emergencies {
		if emergency.Member == router.Member && emergency.Router == router.Name && !emergency.Finish.IsSet() {
			return &api.Rollover{
				ID: emergency.ID, Router: router.Name, Emergency: true, Durable: true, Actor: emergency.Request.Actor,
				Phase: phaseRequested, OldSKI: emergency.SKI, StartedAt: emergency.GetStart(),
			}
		}
	}
	return nil
}

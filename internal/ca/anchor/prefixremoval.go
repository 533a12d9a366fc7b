package anchor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// alarmPrefixRemovalPending (warning) means that a certificate with fewer prefixes waits for its member's CA to withdraw their ROAs.
// Action: Have that CA started.
const alarmPrefixRemovalPending = "prefix_removal_pending"

// removalGate delays a member certificate that lacks addresses of the published one. A ROA is invalid as a
// whole once one of its prefixes is uncertified, so the member must first take those out of shared ROAs.
type removalGate struct {
	// timeout bounds the delay, so that a member cannot keep a prefix. The manifest of a CA that has been
	// down for as long has expired, and its ROAs with it.
	timeout time.Duration
	// preparedSerials is the latest response of api.PathPrefixRemovals.
	preparedSerials []string
	// pending holds the removals of the latest pass by ASN, and announced those of the pass before it.
	pending, announced map[uint32]pendingRemoval
}

// pendingRemoval is an announcement with its time on the repository's clock.
type pendingRemoval struct {
	api.PrefixRemoval
	announcedAt time.Time
}

// startPass precedes the calls of delayReplacement for all members.
func (g *removalGate) startPass() { g.announced, g.pending = g.pending, map[uint32]pendingRemoval{} }

func (g *removalGate) isPending(asn uint32) bool {
	_, isPending := g.pending[asn]
	return isPending
}

// delayReplacement reports whether next must not replace current yet, and adds it to pending if so. now is the repository's time.
func (g *removalGate) delayReplacement(asn uint32, current, next *rpki.Certificate, now time.Time) bool {
	nextSerial := next.SerialNumber.String()
	if current == nil || slices.Contains(g.preparedSerials, nextSerial) {
		return false
	}
	removal := pendingRemoval{api.PrefixRemoval{
		CurrentSerial: current.SerialNumber.String(), NextSerial: nextSerial, Prefixes: current.Resources.SubtractAddresses(next.Resources),
	}, now.UTC()}
	if announced := g.announced[asn]; announced.CurrentSerial == removal.CurrentSerial && slices.Equal(announced.Prefixes, removal.Prefixes) {
		removal.announcedAt = announced.announcedAt
	}
	if len(removal.Prefixes) == 0 || now.After(removal.announcedAt.Add(g.timeout)) {
		return false
	}
	g.pending[asn] = removal
	return true
}

func (a *anchorDaemon) updateRemovalAlarm() {
	var subjects []string
	gate := &a.members.removals
	for _, asn := range slices.Sorted(maps.Keys(gate.pending)) {
		subjects = append(subjects, fmt.Sprintf("AS%d (until %s)", asn, gate.pending[asn].announcedAt.Add(gate.timeout).Format(time.RFC3339)))
	}
	a.SetListAlarm(alarmPrefixRemovalPending,
		"new certificates are not published until the members' CAs have taken the removed prefixes out of shared ROAs", subjects)
}

// watchRemovals republishes when a member has prepared for a prefix removal, or its deadline has passed.
func (a *anchorDaemon) watchRemovals(ctx context.Context) error {
	for reconciledAt := time.Now(); clock.Sleep(ctx, directoryPollInterval); {
		if ordered, _ := a.getPublications(); len(ordered.removals) == 0 {
			continue
		}
		serials, err := a.Repository.ListPreparedRemovals(ctx)
		// The lease loop reports an unreachable repository.
		if err != nil || len(serials) == 0 && time.Since(reconciledAt) < a.Settings.Cycle.Duration() {
			continue
		}
		a.reconcileMutex.Lock()
		a.members.removals.preparedSerials = serials
		a.reconcileMutex.Unlock()
		reconciledAt = time.Now()
		_ = a.reconcileState(ctx) // It raises an alarm.
	}
	return nil
}

package anchor

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

const alarmPrefixRemovalPending = "prefix_removal_pending"

// removalGate delays a member certificate that lacks addresses of the published one. A ROA is invalid as a
// whole once one of its prefixes is uncertified, so the member must first take those out of shared ROAs.
type removalGate struct {
	// timeout bounds the delay, so that a member cannot keep a prefix. The manifest of a CA that has been
	// down for as long has expired, and its ROAs with it.
	timeout time.Duration
	// preparedSerials is the latest response of api.PathPrefixRemovals.
	preparedSerials []string
	// pending is keyed by ASN.
	pending map[uint32]api.PrefixRemoval
}

func (g *removalGate) computeDeadline(next *rpki.Certificate) time.Time {
	return next.NotAfter.Add(g.timeout - memberLifetime)
}

// delayReplacement reports whether next must not replace current yet, and adds it to pending if so.
func (g *removalGate) delayReplacement(asn uint32, current, next *rpki.Certificate, now time.Time) bool {
	nextSerial := next.SerialNumber.String()
	if current == nil || current.SKI != next.SKI || slices.Contains(g.preparedSerials, nextSerial) || now.After(g.computeDeadline(next)) {
		return false
	}
	prefixes := current.Resources.SubtractAddresses(next.Resources)
	if len(prefixes) > 0 {
		g.pending[asn] = api.PrefixRemoval{CurrentSerial: current.SerialNumber.String(), NextSerial: nextSerial, Prefixes: prefixes}
	}
	return len(prefixes) > 0
}

// announceRemovals requires the mutex. It is called for an acknowledged publication, so an announcement
// is withdrawn only after its certificate has been published.
func (a *anchorDaemon) announceRemovals(removals map[uint32]api.PrefixRemoval) {
	content, _ := json.Marshal(api.AnchorRecord{Version: api.AnchorRecordVersion, Removals: removals}) // These types always encode.
	if !bytes.Equal(content, a.record) && len(removals)+len(a.record) > 0 {
		a.record = content
		a.Publisher.SetRecord(&publisher.Record{Content: content, Acknowledge: func(context.Context) {}})
	}
}

func (a *anchorDaemon) updateRemovalAlarm(stored memberCertificates) {
	var subjects []string
	for _, asn := range slices.Sorted(maps.Keys(a.members.removals.pending)) {
		subjects = append(subjects,
			fmt.Sprintf("AS%d (until %s)", asn, a.members.removals.computeDeadline(stored.current[asn]).Format(time.RFC3339)))
	}
	a.SetListAlarm(alarmPrefixRemovalPending,
		"new certificates are not published until the members' CAs have taken the removed prefixes out of shared ROAs", subjects)
}

// watchRemovals republishes when a member has prepared for a prefix removal, or its deadline has passed.
func (a *anchorDaemon) watchRemovals(ctx context.Context) {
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
		_ = a.reconcilePublication(ctx) // It raises an alarm.
	}
}

package anchor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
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
	// inherited is the record from which the first pass takes the announcements, or nil.
	inherited *anchorRecord
	// pending holds the removals of the latest pass by ASN, and announced those of the pass before it.
	pending, announced map[uint32]pendingRemoval
}

// pendingRemoval is an announcement with the certificate that waits for it.
type pendingRemoval struct {
	api.PrefixRemoval
	next        *rpki.Certificate
	replacement replacementRecord
}

// replacementRecord is what another host needs, besides the published certificate and the api.PrefixRemoval, to continue a removal.
type replacementRecord struct {
	// AnnouncedAt is on the repository's clock.
	AnnouncedAt   time.Time      `json:"announced_at"`
	NotBefore     time.Time      `json:"not_before"`
	NotAfter      time.Time      `json:"not_after"`
	ASNs          []uint32       `json:"asns"`
	AddedPrefixes []netip.Prefix `json:"added_prefixes,omitempty"`
}

func (r pendingRemoval) isBasedOn(current *rpki.Certificate) bool {
	return current != nil && current.SerialNumber.String() == r.CurrentSerial
}

// startPass precedes the calls of delayReplacement for the published certificates in current.
func (g *removalGate) startPass(in memberInputs, current map[uint32]*rpki.Certificate) (err error) {
	g.announced, g.pending = g.pending, map[uint32]pendingRemoval{}
	if g.inherited == nil {
		return nil
	}
	g.announced = map[uint32]pendingRemoval{}
	for asn, replacement := range g.inherited.Replacements {
		removal := pendingRemoval{PrefixRemoval: g.inherited.Removals[asn], replacement: replacement}
		if !removal.isBasedOn(current[asn]) {
			continue
		}
		template := current[asn].GetCATemplate()
		template.SerialNumber, _ = new(big.Int).SetString(removal.NextSerial, 10) // nil selects a random one.
		template.Validity = rpki.Validity{NotBefore: replacement.NotBefore, NotAfter: replacement.NotAfter}
		remaining := template.Resources.SubtractAddresses(rpki.NewResources(nil, removal.Prefixes))
		template.Resources = rpki.NewResources(replacement.ASNs, append(remaining, replacement.AddedPrefixes...))
		var issueErr error
		if removal.next, issueErr = in.issueCertificate(current[asn], template); issueErr == nil {
			g.announced[asn] = removal
		}
		err = errors.Join(err, issueErr)
	}
	g.inherited = nil
	return err
}

func (g *removalGate) computeDeadline(removal pendingRemoval) time.Time {
	return removal.replacement.AnnouncedAt.Add(g.timeout)
}

// delayReplacement reports whether next must not replace current yet, and adds it to pending if so. now is the repository's time.
func (g *removalGate) delayReplacement(asn uint32, current, next *rpki.Certificate, now time.Time) bool {
	nextSerial := next.SerialNumber.String()
	if current == nil || current.SKI != next.SKI || slices.Contains(g.preparedSerials, nextSerial) {
		return false
	}
	prefixes := current.Resources.SubtractAddresses(next.Resources)
	removal := pendingRemoval{
		PrefixRemoval: api.PrefixRemoval{CurrentSerial: current.SerialNumber.String(), NextSerial: nextSerial, Prefixes: prefixes},
		next:          next,
		replacement: replacementRecord{
			AnnouncedAt: now.UTC(), NotBefore: next.NotBefore, NotAfter: next.NotAfter,
			ASNs: next.Resources.ListASNs(MaxMemberASNCount), AddedPrefixes: next.Resources.SubtractAddresses(current.Resources),
		},
	}
	if announced := g.announced[asn]; announced.isBasedOn(current) && slices.Equal(announced.Prefixes, prefixes) {
		removal.replacement.AnnouncedAt = announced.replacement.AnnouncedAt
	}
	if len(prefixes) == 0 || now.After(g.computeDeadline(removal)) {
		return false
	}
	g.pending[asn] = removal
	return true
}

// replaceRemovals returns the record with removals as its announcements.
func (r anchorRecord) replaceRemovals(removals map[uint32]pendingRemoval) anchorRecord {
	r.Removals, r.Replacements = map[uint32]api.PrefixRemoval{}, map[uint32]replacementRecord{}
	for asn, removal := range removals {
		r.Removals[asn], r.Replacements[asn] = removal.PrefixRemoval, removal.replacement
	}
	return r
}

// announceRemovals requires the mutex. It is called for an acknowledged publication, so an announcement
// is withdrawn only after its certificate has been published.
func (a *anchorDaemon) announceRemovals(removals map[uint32]pendingRemoval) {
	a.setRecord(a.record.replaceRemovals(removals))
}

func (a *anchorDaemon) updateRemovalAlarm() {
	var subjects []string
	gate := &a.members.removals
	for _, asn := range slices.Sorted(maps.Keys(gate.pending)) {
		subjects = append(subjects, fmt.Sprintf("AS%d (until %s)", asn, gate.computeDeadline(gate.pending[asn]).Format(time.RFC3339)))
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

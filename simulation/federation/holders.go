package federation

import (
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
)

// This file models the holders: which disks must have each write. It never reads a disk. It requires that two nodes
// which have both run without a fault for syncInterval have exchanged their writes, so its sets are lower bounds.

// syncInterval is far above the time in which a holder follows the repository, or pushes what that has lost.
const syncInterval = 14 * time.Second

const replicaMajority = scenario.ReplicaCount/2 + 1

type writeKind int

const (
	// kindEvent is in the log of its authority.
	kindEvent writeKind = iota
	// kindRevocation is an event that also has a revocation record.
	kindRevocation
	// kindTLSRevocation is in the trust material, which a standby hosting process follows too.
	kindTLSRevocation
	// kindProgress is a scheduled rollover's, which only the replicas must keep.
	kindProgress
)

// write is one decision of the authority asn.
type write struct {
	kind writeKind
	asn  uint32
	// wasLost means that the repository has had the write, and may have lost it.
	wasLost bool
}

// writeSet holds since when a holder has had each write.
type writeSet map[*write]time.Time

func (s writeSet) hasWrite(w *write) bool { return !s[w].IsZero() }

func (s writeSet) addWrite(w *write) {
	if !s.hasWrite(w) {
		s[w] = time.Now()
	}
}

// hasSettledWrite reports whether the holder has had w for syncInterval.
func (s writeSet) hasSettledWrite(w *write) bool {
	return s.hasWrite(w) && time.Since(s[w]) >= syncInterval
}

// tracksHolders is false in the profiles that require every acknowledged write, whichever disks are lost.
func (f *federation) tracksHolders() bool { return f.scenario.Profile == scenario.ProfileRestores }

// isRequired reports whether the repository must have w.
func (f *federation) isRequired(w *write) bool {
	return !f.tracksHolders() || f.model.stored.hasSettledWrite(w)
}

// beginWrite returns the function to call with a write that the repository has acknowledged since.
func (f *federation) beginWrite() (acknowledgeWrite func(*write)) {
	lossCount := f.model.lossCount
	return func(w *write) {
		if f.model.lossCount == lossCount {
			f.model.stored.addWrite(w)
		}
	}
}

// loseWrites removes from the repository each write that fewer than minCount of replicas hold.
func (f *federation) loseWrites(minCount int, replicas ...*node) {
	f.model.lossCount++
	f.model.servingSince = time.Time{}
	maps.DeleteFunc(f.model.stored, func(w *write, _ time.Time) bool {
		isLost := len(slices.DeleteFunc(slices.Clone(replicas), func(n *node) bool { return !n.writes.hasWrite(w) })) < minCount
		w.wasLost = w.wasLost || isLost
		return isLost
	})
}

// isStableSince reports whether one process of n has run without a fault since instant.
func (n *node) isStableSince(instant time.Time) bool {
	return n.isRunning() && n.faultCount == 0 && !n.changedAt.After(instant)
}

func (n *node) isSettled() bool { return n.isStableSince(time.Now().Add(-syncInterval)) }

func (n *node) mustHold(w *write) bool {
	switch {
	case n.Role == identity.RoleRepo:
		return true
	case w.kind == kindProgress || n.Role == identity.RoleRouter:
		return false
	case n.Role == identity.RoleCache:
		return n.ASN == identity.FederationASN || w.kind == kindRevocation
	}
	return w.asn == n.ASN || w.asn == identity.FederationASN
}

func (f *federation) isRepositorySettled() bool {
	return !f.model.servingSince.IsZero() && time.Since(f.model.servingSince) >= syncInterval
}

// propagateWrites exchanges the writes of the repository and of each holder that has been able to reach it.
func (f *federation) propagateWrites() {
	var serving []*node
	lossCount, previousTickAt := f.model.lossCount, time.Now().Add(-f.cycle/samplesPerCycle)
	for _, replica := range f.listNodes(identity.RoleRepo) {
		var status api.RepoStatus
		if f.fetchJSON(replica, api.PathRepoStatus, &status) == nil && status.Reason == "" && replica.isStableSince(previousTickAt) {
			serving = append(serving, replica)
		}
	}
	if len(serving) < replicaMajority || f.model.lossCount != lossCount {
		f.model.servingSince = time.Time{}
	} else if f.model.servingSince.IsZero() {
		f.model.servingSince = time.Now()
	}
	for _, description := range f.lab.Nodes {
		n := f.nodes[description.ID]
		if !f.isRepositorySettled() || !n.isSettled() || f.model.revokedMembers[n.ASN] ||
			n.Role == identity.RoleRepo && !slices.Contains(serving, n) {
			continue
		}
		for w := range n.writes {
			if n.mustHold(w) && w.kind != kindProgress && n.writes.hasSettledWrite(w) && !f.model.stored.hasWrite(w) {
				f.model.stored.addWrite(w)
				if w.wasLost {
					f.result.ReturnedCount++
				}
			}
		}
		// A standby hosting process keeps the members' logs, but does not follow them.
		followsLog := n.HostedBy == "" || f.fetchJSON(n, api.PathRollovers, nil) == nil
		for w := range f.model.stored {
			if n.mustHold(w) && f.model.stored.hasSettledWrite(w) && (followsLog || w.kind == kindTLSRevocation) {
				n.writes.addWrite(w)
			}
		}
	}
}

// hasRecordFromCache reports whether router has been able to read the revocation w from one of its caches.
func (f *federation) hasRecordFromCache(router *node, view api.ViewStatus, w *write) bool {
	return router.isSettled() && !f.model.revokedMembers[router.ASN] && slices.ContainsFunc(view.Caches, func(status api.CacheStatus) bool {
		cache := f.nodes[f.world.Routes[status.Address].Machine.Name]
		return status.Connected && cache.isSettled() && cache.writes.hasSettledWrite(w)
	})
}

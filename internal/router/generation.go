package router

import (
	"cmp"
	"net/netip"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// A generation is the policies, the originations, the ROAs and the ASPAs under which routes are imported, selected and exported.
// One transaction switches to the next, and an ingress.Migration then moves each prefix to it as a whole.

// importSwitch is the next import policy of a receiver.
type importSwitch struct {
	// previous is the policy with which importPolicy has been compared. A new session replaces it.
	previous, importPolicy *policy.Import
	maxPrefixCount         uint32
}

// generationSwitch is the part of a reload that decides which routes are selected and exported.
type generationSwitch struct {
	router *router
	next   *loadedConfig
	// removedSources holds the sources of the removed peers, whose sessions have ended.
	removedSources map[*rib.Source]bool
	imports        map[*ingress.Receiver]importSwitch
	exports        map[*peer]*policy.Export
	// importMatchers has an element for each receiver whose policy changes.
	importMatchers map[*ingress.Receiver]func(bgp.Prefix) bool
	originations   []api.Origination
	// changesPreference means that prefer_signed changes.
	changesPreference bool

	// The table's lock guards the remaining fields until switchPolicies has returned.
	// pendingOriginations holds originations by prefix until they are all applied, and is guarded throughout.
	pendingOriginations map[netip.Prefix]api.Origination
	migration           *ingress.Migration
	comparisons         map[*peer]func()
}

// switchGeneration applies next to the stored and advertised routes. settings has those of each peer that remains.
func (r *router) switchGeneration(previous, next *loadedConfig, settings map[*peer]*PeerConfig, removed []*peer) error {
	s := &generationSwitch{
		router: r, next: next, removedSources: map[*rib.Source]bool{}, originations: diffOriginations(previous.originations, next.originations),
		imports: map[*ingress.Receiver]importSwitch{}, importMatchers: map[*ingress.Receiver]func(bgp.Prefix) bool{},
		exports: map[*peer]*policy.Export{}, comparisons: map[*peer]func(){},
		changesPreference: previous.PreferSigned != next.PreferSigned,
	}
	for _, p := range removed {
		s.removedSources[p.receiver.Source()] = true
	}
	importerPolicy, _ := next.GetImporterPolicy().Bind(policy.Session{})
	s.addImport(r.importer, importSwitch{importPolicy: importerPolicy})
	for p, peerSettings := range settings {
		p.policyMutex.Lock()
		s.bindPeer(p, peerSettings)
		p.policyMutex.Unlock()
	}
	if len(previous.Peers) > 0 {
		s.pendingOriginations = make(map[netip.Prefix]api.Origination, len(s.originations))
		for _, origination := range s.originations {
			s.pendingOriginations[origination.Prefix] = origination
		}
	}
	// A session cannot start while its peer is locked, so the locks cover only the switch, and no wait or scan of the table.
	originMigration := r.views.switchSources(next.Caches, next.ROASources, func() {
		for p, peerSettings := range settings {
			p.policyMutex.Lock()
			p.storeSettings(peerSettings)
			if p.receiver.GetImport() != s.imports[p.receiver].previous {
				s.bindPeer(p, peerSettings)
			}
		}
	}, s.switchPolicies)
	for p := range settings {
		p.policyMutex.Unlock()
	}

	s.migrateNextHopRoutes(originMigration)
	err := r.applyOriginations(s.originations, transition.CausePolicy)
	r.table.Update(transition.CausePolicy, func(*rib.Tx) { s.pendingOriginations = nil })
	var migrations sync.WaitGroup
	for _, migration := range []*ingress.Migration{s.migration, originMigration} {
		if migration != nil {
			migrations.Go(migration.Finish)
		}
	}
	s.compareExports()
	migrations.Wait()
	for p, peerSettings := range settings {
		p.enforceSettings(peerSettings)
	}
	return err
}

// compareExports queues the routes whose export has changed. The caller's configMutex excludes other changes of the policies.
func (s *generationSwitch) compareExports() {
	var group errgroup.Group
	group.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	for _, compareExports := range s.comparisons {
		group.Go(func() error {
			compareExports()
			return nil
		})
	}
	_ = group.Wait() // No comparison fails.
}

// bindPeer is called with the peer's policyMutex held.
func (s *generationSwitch) bindPeer(p *peer, settings *PeerConfig) {
	importPolicy, exportPolicy := p.bindPolicy(settings)
	s.addImport(p.receiver, importSwitch{importPolicy: importPolicy, maxPrefixCount: settings.MaxPrefixes})
	s.exports[p] = exportPolicy
}

func (s *generationSwitch) addImport(receiver *ingress.Receiver, next importSwitch) {
	next.previous = receiver.GetImport()
	s.imports[receiver] = next
	delete(s.importMatchers, receiver)
	if next.previous != nil && !next.previous.Equal(next.importPolicy) {
		s.importMatchers[receiver] = next.previous.NewChangeMatcher(next.importPolicy)
	}
}

// switchPolicies runs in the transaction that switches the ROAs.
func (s *generationSwitch) switchPolicies(tx *rib.Tx) {
	for receiver, next := range s.imports {
		receiver.SwitchImport(tx, next.importPolicy, next.maxPrefixCount)
	}
	for p, export := range s.exports {
		if current := p.getLink(); current != nil {
			s.comparisons[p] = current.sender.SwitchExport(tx, export)
		}
	}
	tx.SetPreferSignedAfterLength(s.next.PreferSigned == PreferSignedAfterPathLength)
	if s.changesPreference || len(s.importMatchers)+len(s.removedSources)+len(s.pendingOriginations) > 0 {
		s.migration = s.router.ingress.StartMigration(tx, ingress.GenerationChange{
			Cause: transition.CausePolicy, OnMigrate: s.migratePrefixes,
			Affects: func(receiver *ingress.Receiver, prefix bgp.Prefix) bool {
				isChanged := s.importMatchers[receiver]
				return isChanged != nil && isChanged(prefix)
			},
		})
	}
}

// migratePrefixes applies what changes besides the import policies.
func (s *generationSwitch) migratePrefixes(tx *rib.Tx, wordIndex int, mask uint64) {
	for ; mask != 0; mask &= mask - 1 {
		index := rib.GetFirstIndex(wordIndex, mask)
		for source := range s.removedSources {
			tx.Withdraw(source, index)
		}
		if len(s.pendingOriginations) > 0 {
			if origination, isFound := s.pendingOriginations[tx.GetPrefix(index).Netip()]; isFound {
				_ = s.router.originateChunk(tx, []api.Origination{origination}) // applyOriginations reports a full table.
			}
		}
		if s.changesPreference {
			tx.Reselect(index)
		}
	}
}

// migrateNextHopRoutes migrates the prefixes through which next hops can resolve, so that the others find them resolved.
func (s *generationSwitch) migrateNextHopRoutes(originMigration *ingress.Migration) {
	r := s.router
	migration := cmp.Or(s.migration, originMigration)
	if migration == nil || r.kernel.writer == nil {
		return
	}
	if covering := r.table.FindNextHopPrefixes(); covering.Len() > 0 {
		migration.MigratePrefixes(covering)
		r.kernel.writer.ResolveNextHops(r.lifetime)
	}
}

// startOriginMigration follows the switch from previous to next in tx. It returns nil if they validate alike.
func (a *viewApplier) startOriginMigration(tx *rib.Tx, previous, next *view.Origins) *ingress.Migration {
	if previous.HasSameTables(next) {
		return nil
	}
	// The comparison of large tables must not delay the revocations of the same view, so it is left to the migration.
	getMatcher := sync.OnceValue(func() func(netip.Prefix) bool { return previous.NewChangeMatcher(next) })
	isChanged := func(prefix bgp.Prefix) bool { return getMatcher() != nil && getMatcher()(prefix.Netip()) }
	return a.ingress.StartMigration(tx, ingress.GenerationChange{
		Cause: transition.CauseOrigin, Prepare: func() { getMatcher() },
		Affects:     func(_ *ingress.Receiver, prefix bgp.Prefix) bool { return isChanged(prefix) },
		AffectsPath: newASPAMatcher(previous.GetASPAs(), next.GetASPAs()),
		OnMigrate:   a.egress.SwitchOrigins(tx, next, isChanged),
	})
}

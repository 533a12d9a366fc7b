package ingress

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// originValidator is a fixture's Validator with one origin state for all routes.
type originValidator struct {
	*fixture
	state roa.State
}

func (v originValidator) ValidateOrigin(bgp.Prefix, uint32) roa.State { return v.state }

// switchOrigins starts a migration to a generation in which every route has the given origin state. No batch may be in progress.
func (f *fixture) switchOrigins(state roa.State) (migration *Migration) {
	f.table.Update(0, func(tx *rib.Tx) {
		f.pipeline.options.GetValidator = func() Validator { return originValidator{f, state} }
		migration = f.pipeline.StartMigration(tx, GenerationChange{
			Cause: transition.CauseOrigin, Affects: func(*Receiver, bgp.Prefix) bool { return true }, OnMigrate: func(*rib.Tx, int, uint64) {},
		})
	})
	return migration
}

func (f *fixture) countRoutes(state model.RouteState) (count int) {
	f.table.Read(func(tx *rib.ReadTx) { count = tx.GetCounts(f.source).States[state] })
	return count
}

func (f *fixture) waitForHeldCount(t *testing.T, expected int) {
	require.Eventually(t, func() (isEqual bool) {
		f.table.Read(func(tx *rib.ReadTx) { isEqual = tx.GetHeld().Len() == expected })
		return isEqual
	}, time.Minute, time.Millisecond)
}

func (f *fixture) announceRoutes(t *testing.T, count int) {
	for number := range count {
		f.announcePath(t, makePrefix(number), signPath(makePrefix(number), 0, 0), nil)
	}
}

func TestWithdrawnPrefixIsReleasedWhileTheMigrationStands(t *testing.T) {
	f := newFixture(t)
	f.announceRoutes(t, 3)
	migration := f.switchOrigins(roa.Invalid)
	f.waitForHeldCount(t, 3)
	withdrawal := bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(1)})
	require.NoError(t, f.ProcessUpdates([]bgp.Message{{Body: withdrawal[bgp.HeaderLength:]}}))
	f.waitForHeldCount(t, 2)
	require.Equal(t, 2, f.countRoutes(model.RouteValid))
	migration.Finish()
	f.waitForHeldCount(t, 0)
	require.Equal(t, 2, f.countRoutes(model.RouteOriginInvalid))
}

func TestRevokedRoutesAreReleasedWhileTheMigrationStands(t *testing.T) {
	f := newFixture(t)
	f.announceRoutes(t, 3)
	f.announcePath(t, makePrefix(3), signPath(makePrefix(3), 1, 1), nil)
	f.switchOrigins(roa.Valid)
	revoked := rib.NewKeySet([]model.KeyID{{ASN: peerASN}})
	f.table.Sweep(transition.CauseKeyRemoved, rib.WholeTable(), func(tx *rib.Tx, index rib.Index) { tx.InvalidateDependents(index, revoked) })
	f.waitForHeldCount(t, 1)
	require.Equal(t, 3, f.countRoutes(model.RouteInvalid))
}

func TestMigrationWaitsForNoReceiverAndVerifiesOnlyRejectedRoutes(t *testing.T) {
	f := newFixture(t)
	f.announceRoutes(t, 3)
	forged := signPath(makePrefix(0), 0, 0)
	f.announcePath(t, makePrefix(3), forged, nil)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	verificationCount := f.pipeline.GetCounters().VerificationCount
	f.switchOrigins(roa.Valid).Finish()
	require.Equal(t, verificationCount, f.pipeline.GetCounters().VerificationCount)
	require.Equal(t, 1, f.countRoutes(model.RouteInvalid))
	f.switchOrigins(roa.Invalid).Finish()
	require.Equal(t, 4, f.countRoutes(model.RouteOriginInvalid))
	f.switchOrigins(roa.Valid).Finish()
	require.Equal(t, 3, f.countRoutes(model.RouteValid))
	require.Equal(t, 1, f.countRoutes(model.RouteInvalid))
}

func TestRouteOfAnEarlierGenerationIsImportedAgain(t *testing.T) {
	f := newFixture(t)
	prefix := makePrefix(0)
	attributes := bgp.Attributes{BGPsecPath: bgpsec.AppendPath(nil, signPath(prefix, 0, 0))}
	message, _ := bgp.AppendAnnouncements(nil, f.session.Encoding, &attributes, prefix.Netip().Addr().Prev().Prev(), []bgp.Prefix{prefix})
	earlier := f.newUpdateBatch(false)
	require.NoError(t, earlier.addMessage(message[bgp.HeaderLength:], f.session.Encoding))
	earlier.classifyEntries()
	earlier.verify(false)
	f.switchOrigins(roa.Invalid).Finish()

	var isExportable bool
	f.table.Update(0, func(tx *rib.Tx) {
		tx.Subscribe(func(tx *rib.Tx, _ []rib.BestChange, _ bool) {
			isExportable = isExportable || tx.GetBest(0).IsBest && !tx.GetHeld().Contains(0)
		})
	})
	earlier.commit(false, false)
	f.waitForHeldCount(t, 0)
	require.Equal(t, 1, f.countRoutes(model.RouteOriginInvalid))
	require.False(t, isExportable)
}

func TestMigrationKeepsWhatThePeerChangesMeanwhile(t *testing.T) {
	f := newFixture(t)
	f.announceRoutes(t, 3)
	f.switchOrigins(roa.Invalid).Finish()
	f.pipeline.options.GetValidator = func() Validator { return f }
	var stored *storedBatch
	f.table.Read(func(tx *rib.ReadTx) {
		stored = loadStoredBatch(tx, routeGroup{f.Receiver, transition.CauseOrigin}, []rib.Index{0, 1, 2}, tx.GetLatest)
	})
	stored.validateRoutes()

	resigned := signPath(makePrefix(0), 1, 0)
	require.NoError(t, f.applyResigns(append([]byte{0}, encodeGroup(makePrefix(0), resigned, 1)...)))
	require.Empty(t, f.requested)
	withdrawal := bgp.AppendWithdrawals(nil, []bgp.Prefix{makePrefix(1)})
	require.NoError(t, f.ProcessUpdates([]bgp.Message{{Body: withdrawal[bgp.HeaderLength:]}}))
	f.table.Update(0, func(tx *rib.Tx) {
		commitStoredBatches(tx, []*storedBatch{stored})
		require.Equal(t, resigned.Signatures, tx.AppendSignatures(nil, tx.GetBest(0)))
		require.Equal(t, model.RouteAbsent, tx.GetLatest(f.source, 1).State)
	})
	require.Equal(t, 2, f.countRoutes(model.RouteValid))
}

func TestAllRoutesToAPrefixAreMigratedInOneTransaction(t *testing.T) {
	const prefixCount = 3 * maxChunkMigratedCount
	f := newFixture(t)
	var prefixes []bgp.Prefix
	for number := range prefixCount {
		prefixes = append(prefixes, makePrefix(number))
	}
	encoding := bgp.Encoding{FourByteASN: true, ExtendedMessages: true}
	attributes := bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, peerASN, 1)}
	message, _ := bgp.AppendAnnouncements(nil, encoding, &attributes, makePrefix(0).Netip().Addr().Prev().Prev(), prefixes)
	for _, name := range []string{"first", "second"} {
		var receiver *Receiver
		f.table.Update(0, func(tx *rib.Tx) { receiver = f.pipeline.AddReceiver(tx, name, false, slog.New(slog.DiscardHandler)) })
		settings := policy.Peer{Neighbor: policy.Neighbor{LocalASN: localASN, ASN: peerASN, Role: policy.RoleCustomer}}
		importPolicy, _ := settings.Bind(policy.Session{})
		receiver.SetImport(importPolicy, 0)
		require.NoError(t, receiver.ReplaceRoutes(encoding, slices.Values([][]byte{message[bgp.HeaderLength:]})))
	}
	releaseCount := 0
	f.table.Update(0, func(tx *rib.Tx) {
		require.Equal(t, prefixCount, tx.GetStatistics().BestCounts[model.RouteUnsigned])
		tx.SubscribeToReleases(func(tx *rib.Tx) {
			releaseCount++
			for index := range rib.Index(prefixCount) {
				for route := range tx.Routes(index) {
					require.Equal(t, tx.GetHeld().Contains(index), route.State.IsUsable())
				}
			}
		})
	})
	f.switchOrigins(roa.Invalid).Finish()
	require.Greater(t, releaseCount, 1)
}

func TestPredecessorOfAPendingRouteIsMigratedToo(t *testing.T) {
	f := newFixture(t)
	f.announceRoutes(t, 1)
	f.announcePath(t, makePrefix(0), signPath(makePrefix(0), unknownKeyNumber, 0), nil)
	var previous policy.Header
	var migration *Migration
	f.table.Update(0, func(tx *rib.Tx) {
		previous = tx.GetHeader(tx.GetBest(0).Path)
		settings := policy.Peer{Neighbor: policy.Neighbor{LocalASN: localASN, ASN: peerASN, Role: policy.RoleProvider}}
		importPolicy, _ := settings.Bind(policy.Session{})
		f.SwitchImport(tx, importPolicy, 0)
		migration = f.pipeline.StartMigration(tx, GenerationChange{
			Cause: transition.CausePolicy, Affects: func(*Receiver, bgp.Prefix) bool { return true }, OnMigrate: func(*rib.Tx, int, uint64) {},
		})
	})
	migration.Finish()
	f.table.Read(func(tx *rib.ReadTx) {
		best, latest := tx.GetBest(0), tx.GetLatest(f.source, 0)
		require.Equal(t, model.RouteValid, best.State)
		require.Equal(t, model.RoutePending, latest.State)
		require.NotEqual(t, previous, tx.GetHeader(latest.Path))
		require.Equal(t, tx.GetHeader(latest.Path), tx.GetHeader(best.Path))
	})
}

// startCountingMigration starts a migration that affects all routes, and counts in importCount those that it imports again.
func (f *fixture) startCountingMigration(importCount *int, prepare func()) (migration *Migration) {
	f.table.Update(0, func(tx *rib.Tx) {
		migration = f.pipeline.StartMigration(tx, GenerationChange{
			Prepare: prepare, OnMigrate: func(*rib.Tx, int, uint64) {},
			Affects: func(*Receiver, bgp.Prefix) bool {
				*importCount++
				return true
			},
		})
	})
	return migration
}

func TestLaterMigrationDoesNotRepeatTheImportsOfAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	f.announceRoutes(t, 3)
	var earlierCount, laterCount int
	earlier := f.startCountingMigration(&earlierCount, nil)
	var migrated rib.Set
	migrated.Add(0)
	earlier.MigratePrefixes(&migrated)
	f.startCountingMigration(&laterCount, nil).Finish()
	earlier.Finish()
	require.Equal(t, 3, earlierCount)
	f.waitForHeldCount(t, 0)
}

func TestMigrationThatStartsDuringAChunkContinuesThePassAndWrapsAround(t *testing.T) {
	const prefixCount = 2 * maxChunkMigratedCount
	f := newFixture(t)
	f.announceRoutes(t, prefixCount)
	var later *Migration
	var importCount int
	f.startCountingMigration(&importCount, sync.OnceFunc(func() { later = f.switchOrigins(roa.Valid) }))
	f.pipeline.migrateChunk(&f.pipeline.migrator.unvisited)
	var wordIndexes []int
	later.OnMigrate = func(_ *rib.Tx, wordIndex int, _ uint64) { wordIndexes = append(wordIndexes, wordIndex) }
	later.Finish()
	require.Len(t, wordIndexes, prefixCount/64)
	require.Equal(t, maxChunkMigratedCount/64, wordIndexes[0])
	f.waitForHeldCount(t, 0)
}

func TestChangesThatAreQueuedBeforeAMigrationAreMigratedFirst(t *testing.T) {
	const lastIndex = 2*maxChunkMigratedCount - 1
	f := newFixture(t)
	f.announceRoutes(t, lastIndex+1)
	f.table.Update(0, func(tx *rib.Tx) { tx.SubscribeToHolds(func(queued *rib.Set) { queued.Add(lastIndex) }) })
	migration := f.switchOrigins(roa.Valid)
	var migrated []rib.Index
	migration.OnMigrate = func(_ *rib.Tx, wordIndex int, mask uint64) {
		migrated = append(migrated, rib.GetFirstIndex(wordIndex, mask))
	}
	migration.Finish()
	require.EqualValues(t, lastIndex, migrated[0])
	f.waitForHeldCount(t, 0)
}

package router

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// originValidator finds the prefixes numbered below invalidCount origin-invalid, and every key missing.
type originValidator struct {
	ingress.Validator
	invalidCount atomic.Int32
}

func (*originValidator) FindKey(model.KeyID) (*ingress.Key, bool) { return nil, false }

func (*originValidator) GetASPAs() *aspa.Table                            { return nil }
func (*originValidator) MayNetworkSign(uint32) bool                       { return true }
func (*originValidator) RejectsPathKey(model.KeyID, time.Duration) bool   { return false }
func (*originValidator) ProvesKeyMissing(model.KeyID, time.Duration) bool { return true }

func (v *originValidator) ValidateOrigin(prefix bgp.Prefix, _ uint32) roa.State {
	if prefix.High < makePrefix(int(v.invalidCount.Load())).High {
		return roa.Invalid
	}
	return roa.NotFound
}

func addReceiverWithRoutes(t *testing.T, a *viewApplier, name string, prefixes ...bgp.Prefix) (receiver *ingress.Receiver) {
	a.table.Update(0, func(tx *rib.Tx) { receiver = a.ingress.AddReceiver(tx, name, false, slog.New(slog.DiscardHandler)) })
	settings := policy.Peer{Neighbor: policy.Neighbor{LocalASN: routerASN, ASN: upstreamASN, Role: policy.RoleCustomer}}
	importPolicy, _ := settings.Bind(policy.Session{})
	receiver.SetImport(importPolicy, 0)
	message := (&testPeer{}).encodeAnnouncements(nil, bgp.Attributes{ASPath: bgp.AppendPrepended(nil, nil, upstreamASN, 1)}, prefixes...)
	require.NoError(t, receiver.ReplaceRoutes(bgp.Encoding{FourByteASN: true}, slices.Values([][]byte{message[bgp.HeaderLength:]})))
	return receiver
}

func TestBusyPeerDelaysOnlyTheRevalidationOfItsOwnRoutes(t *testing.T) {
	t.Parallel()
	validator := &originValidator{}
	a := &viewApplier{table: rib.NewTable()}
	t.Cleanup(a.table.Close)
	a.delayed.queues = map[*ingress.Receiver]*revalidationQueue{}
	a.ingress = ingress.NewPipeline(ingress.Options{
		Table: a.table, ASN: routerASN, RevalidationTimeout: 20 * time.Millisecond,
		GetValidator: func() ingress.Validator { return validator }, BeforeCommit: func(*rib.Tx) {},
	})
	prefixes := []bgp.Prefix{makePrefix(0), makePrefix(1), makePrefix(2)}
	busy, idle := addReceiverWithRoutes(t, a, "busy", prefixes...), addReceiverWithRoutes(t, a, "idle", prefixes...)
	countInvalid := func(receiver *ingress.Receiver) (count int) {
		a.table.Read(func(tx *rib.ReadTx) { count = tx.GetCounts(receiver.Source()).States[model.RouteOriginInvalid] })
		return count
	}
	blocking, unblock := context.WithTimeout(t.Context(), 20*time.Second)
	defer unblock()
	blocked := make(chan struct{})
	go busy.RevalidatePaused(func() []ingress.RevalidationStep {
		close(blocked)
		<-blocking.Done()
		return nil
	})
	<-blocked

	// A key's revalidation leaves the busy peer for later, and a change of the ROAs reaches even its routes.
	for index := range prefixes[:2] {
		a.revalidateForView(&revalidation{current: &validationSnapshot{origins: &view.Origins{}}})
		_, delayed := a.delayed.splitReceivers(a.ingress.ListReceivers())
		require.Contains(t, delayed, busy)
		var migration *ingress.Migration
		a.table.Update(0, func(tx *rib.Tx) {
			validator.invalidCount.Add(1)
			migration = a.ingress.StartMigration(tx, ingress.GenerationChange{
				Affects: func(*ingress.Receiver, bgp.Prefix) bool { return true }, OnMigrate: func(*rib.Tx, int, uint64) {},
			})
		})
		migration.Finish()
		assert.Equal(t, index+1, countInvalid(idle))
		assert.Equal(t, index+1, countInvalid(busy))
	}

	// A view that was read after their arrival decides the pending routes: the idle peer's now, the busy peer's later.
	countPending := func(receiver *ingress.Receiver) (count int) {
		a.table.Read(func(tx *rib.ReadTx) { count = tx.GetCounts(receiver.Source()).States[model.RoutePending] })
		return count
	}
	a.table.Update(0, func(tx *rib.Tx) {
		for _, source := range []*rib.Source{busy.Source(), idle.Source()} {
			attributes := &policy.Attributes{Hops: []bgpsec.Hop{{ASN: upstreamASN, PCount: 1}}}
			tx.Announce(source, &rib.Announcement{
				Prefix: makePrefix(3), Path: tx.InternPath(source, attributes, attributes), State: model.RoutePending,
				Signatures: make([]p256.Signature, 1),
			})
		}
	})
	laterView := &view.View{Attested: true, ReadAt: math.MaxInt64}
	a.revalidateForView(&revalidation{current: &validationSnapshot{view: laterView, origins: &view.Origins{}}})
	waitForValue(t, "pending routes of the idle peer", 0, func() int { return countPending(idle) })
	assert.Equal(t, 1, countPending(busy))
	require.NoError(t, blocking.Err(), "the revalidation waited for the busy peer")
	unblock()
	a.delayed.waitUntilFinished(t.Context())
	assert.Zero(t, countPending(busy))
	waitForValue(t, "delayed receivers", 0, func() int {
		_, delayed := a.delayed.splitReceivers(a.ingress.ListReceivers())
		return len(delayed)
	})
}

// Package ingress owns the way from a peer's messages to the table: parsing, import policy, path
// validation, revalidation of stored routes, and their retention under graceful restart.
//
// Messages travel in batches. A batch reads the table once and changes it once; parsing and
// cryptography happen outside transactions.
package ingress

import (
	"maps"
	"runtime"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// Validator is the immutable result of one view, its ROAs and its ASPAs.
type Validator interface {
	// FindKey returns nil for a key under which no route may be used. isWithdrawn means that it is known to be revoked.
	FindKey(id model.KeyID) (key *Key, isWithdrawn bool)
	// ProvesKeyMissing reports whether an unknown key makes a route that arrived at arrivalTime
	// invalid, and not pending.
	ProvesKeyMissing(id model.KeyID, arrivalTime time.Duration) bool
	// RejectsPathKey reports whether a path key makes an unsigned route that arrived at arrivalTime invalid.
	RejectsPathKey(id model.KeyID, arrivalTime time.Duration) bool
	// MayNetworkSign is false if the view shows that network asn has no router key.
	MayNetworkSign(asn uint32) bool
	ValidateOrigin(prefix bgp.Prefix, originASN uint32) roa.State
	GetASPAs() *aspa.Table
}

// Options configures a Pipeline. Its callbacks must not block.
type Options struct {
	Table    *rib.Table
	Recorder *recorder.Recorder
	ASN      uint32
	// RestartTime limits retention while a peer is down, and again while it sends its table.
	RestartTime time.Duration
	// RetentionLimit is how long after a peer's failure progress of its table can extend the retention.
	RetentionLimit time.Duration
	// DeferralLimit replaces RetentionLimit for a restarted standard peer that defers its table.
	DeferralLimit time.Duration
	// RevalidationTimeout is how long Revalidate waits for one peer.
	RevalidationTimeout time.Duration
	GetValidator        func() Validator
	// OnPending follows each batch that stored pending routes.
	OnPending func(*Receiver)
	// IsRelayOnly reports whether a session with a Pathseal peer carries no routes, and so no End-of-RIB.
	IsRelayOnly func(*bgp.Session) bool
	// OnEndOfRIB follows each End-of-RIB.
	OnEndOfRIB func()
	// BeforeCommit starts each transaction that stores routes.
	BeforeCommit func(*rib.Tx)
	// StoreHints gets, in that transaction, the hints of the changed hops of each re-signed selected route.
	StoreHints func(*rib.Tx, rib.Index, []p256.Hint)
}

// Pipeline holds the receivers of a router.
type Pipeline struct {
	options Options
	// keepsLoops is set by SetKeepsLoops.
	keepsLoops atomic.Bool
	// parserTokens bounds the large batches between parsing and commit, and with them memory and runnable goroutines.
	parserTokens chan struct{}

	updateCount, resignCount, resignSegmentCount, verificationCount atomic.Uint64

	// isReplacingKey means that valid routes may have been verified under another public key with the same SKI.
	isReplacingKey atomic.Bool
	isStopping     atomic.Bool
	migrator       migrator

	// The table's lock guards receivers.
	receivers map[*rib.Source]*Receiver
}

// Counters counts the work of a Pipeline.
type Counters struct{ UpdateCount, ResignCount, ResignSegmentCount, VerificationCount uint64 }

// NewPipeline returns a pipeline without receivers.
func NewPipeline(options Options) *Pipeline {
	return &Pipeline{
		options: options, parserTokens: make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/2, 2), 8)), receivers: map[*rib.Source]*Receiver{},
	}
}

// BeginStop makes the receivers discard the queued batches of closed sessions, which a stopping router does not need.
func (p *Pipeline) BeginStop() { p.isStopping.Store(true) }

// GetCounters returns the totals since the start.
func (p *Pipeline) GetCounters() Counters {
	return Counters{p.updateCount.Load(), p.resignCount.Load(), p.resignSegmentCount.Load(), p.verificationCount.Load()}
}

// WithdrawKeys calls switchValidator, which must make GetValidator return a Validator in which ids
// are absent or replaced. It returns once no route that was verified under those keys is valid, unless the replacement verifies it too.
func (p *Pipeline) WithdrawKeys(ids []model.KeyID, switchValidator func(*rib.Tx)) {
	var scope rib.Scope
	var withdrawn []*Key
	replaced := rib.KeySet{}
	p.options.Table.Update(transition.CauseKeyRemoved, func(tx *rib.Tx) {
		previous := p.options.GetValidator()
		switchValidator(tx)
		for _, id := range ids {
			for key, _ := previous.FindKey(id); key != nil; key = key.extendedKey {
				key.isWithdrawn = true
				withdrawn = append(withdrawn, key)
			}
			if replacement, _ := p.options.GetValidator().FindKey(id); replacement != nil {
				p.isReplacingKey.Store(true)
				replaced[id] = true
			}
		}
		scope = tx.GetKeyScope(ids...)
	})
	invalidated := rib.NewKeySet(ids)
	maps.DeleteFunc(invalidated, func(id model.KeyID, _ bool) bool { return replaced[id] })
	p.options.Table.Sweep(transition.CauseKeyRemoved, scope, func(tx *rib.Tx, index rib.Index) {
		tx.InvalidateDependents(index, invalidated)
	})
	if len(replaced) > 0 {
		p.options.Table.Sweep(transition.CauseKeyRemoved, scope, func(tx *rib.Tx, index rib.Index) {
			tx.InvalidateMatchingDependents(index, replaced, func(route rib.Route) bool {
				return !p.verifyStoredHops(&tx.ReadTx, index, route, replaced)
			})
		})
	}
	p.isReplacingKey.Store(false)
	for _, key := range withdrawn {
		for index := range key.publicKeys {
			key.publicKeys[index].Release()
		}
	}
}

// DropPredecessors ends the use of the routes that a peer has replaced by a pending one under a key in ids.
func (p *Pipeline) DropPredecessors(ids []model.KeyID) {
	var scope rib.Scope
	p.options.Table.Read(func(tx *rib.ReadTx) { scope = tx.GetKeyScope(ids...) })
	keys := rib.NewKeySet(ids)
	p.options.Table.Sweep(transition.CauseKeyRemoved, scope, func(tx *rib.Tx, index rib.Index) { tx.DropPredecessors(index, keys) })
}

// Package egress owns the way from the table to a peer: queues, export policy, signing, encoding and flow control.
//
// A queue holds prefixes, not messages. A route is copied, signed and encoded when its prefix is
// dequeued, so changes in between coalesce, memory is bounded, and a slow peer delays no other.
package egress

import (
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// maxUrgentFanOut is the number of changes times senders above which a transaction's changes are not urgent.
const maxUrgentFanOut = 1 << 14

// maxEncoderCount is low because more encoders mostly make smaller batches, and each can delay a change to the table.
const maxEncoderCount = 4

// SigningKey is a key with which the router signs.
type SigningKey struct {
	SKI        model.SKI
	PrivateKey *p256.PrivateKey
}

// Options configures a Pipeline.
type Options struct {
	Table *rib.Table
	ASN   uint32
	// UsesBGPsec is false for a legacy router.
	UsesBGPsec bool
	// ExternalRouteTime is the least time for which a best external route stands in for a withdrawal over iBGP.
	// For a peer that answers queries it is their interval, and ReplacementTimeout the least time if no answer comes.
	ExternalRouteTime, ReplacementTimeout time.Duration
	// MaxResignDelay is the longest time for which re-signs yield to an emergency, or wait for other rollovers on their path.
	MaxResignDelay time.Duration
	// EndOfRIBSent is signalled when a sender has sent its first table, and KeyDrained when it has
	// replaced its last advertisement under an earlier signing key.
	EndOfRIBSent, KeyDrained chan<- struct{}
	// RecordEvent is nil without a transition log.
	RecordEvent func(*rib.Tx, transition.Kind, transition.Event)
}

// Pipeline holds the senders of a router.
type Pipeline struct {
	options Options
	// encoderTokens bounds the unsigned bulk batches between dequeue and encoding, and with them memory and lock contention.
	encoderTokens  chan struct{}
	signatureCount atomic.Uint64
	signsTrees     atomic.Bool
	sendRounds     sendRounds

	// The table's lock guards the remaining fields.
	// hintSenders are the senders that add hints to their re-signs.
	senders, hintSenders []*Sender
	// hasClients means that maySendAlternatives is true for one of senders.
	hasClients bool
	hints      *hintStore
	key        *SigningKey
	// origins is what export policies read. It changes only in SwitchOrigins.
	origins *view.Origins
	// maxSetSize is that of SetMaxSetSize. originSets has one element for each export filter of a sender that uses it.
	maxSetSize int
	originSets []*originSets
	// unrestricted holds the prefixes whose selected route is not for customers only.
	unrestricted rib.Set
	log          changeLog
	recent       recentChanges
	resigns      resignCache
	ruleChanges  ruleChanges
	// advertisedBlocks holds the parts of the Adj-RIB-Out that many senders have in common.
	advertisedBlocks rib.BlockCache
	// expiringKeys are those of SetExpiringKeys.
	expiringKeys rib.KeySet
	// emergencyASNs lists the networks whose emergency rollover is draining.
	emergencyASNs []uint32
	// pauseTimer is set while only the re-signs of emergencies are sent.
	pauseTimer        *time.Timer
	resignsReleasedAt time.Time
	// lastEmergencyResignTime is when a re-sign through one of emergencyASNs was last queued.
	lastEmergencyResignTime time.Time
	postponement            postponement
}

// NewPipeline returns a pipeline without senders.
func NewPipeline(tx *rib.Tx, options Options) *Pipeline {
	p := &Pipeline{options: options, encoderTokens: make(chan struct{}, min((runtime.GOMAXPROCS(0)+1)/2, maxEncoderCount))}
	p.origins = &view.Origins{}
	tx.Subscribe(p.queueChanges)
	tx.SubscribeToHolds(p.addQueuedChanges)
	tx.SubscribeToReleases(p.wakeSenders)
	return p
}

// GetSignatureCount returns the number of signatures made.
func (p *Pipeline) GetSignatureCount() uint64 { return p.signatureCount.Load() }

func (p *Pipeline) listSenders() (senders []*Sender) {
	p.options.Table.Read(func(*rib.ReadTx) { senders = slices.Clone(p.senders) })
	return senders
}

func (p *Pipeline) queueChanges(tx *rib.Tx, changes []rib.BestChange, isBulk bool) {
	p.releaseOriginMembers(changes)
	p.resigns.invalidateRoutes(changes)
	changeCount := 0
	for _, change := range changes {
		switch {
		case change.Kind.IsResign():
			p.awaitExpectedRollovers(tx)
			p.postponement.lastResignTime = tx.Now()
			continue
		case change.Kind == rib.ChangeAlternative && p.hasClients:
			changeCount += bits.OnesCount64(change.Mask)
			continue
		case change.Kind != rib.ChangeSelection:
			continue
		case change.Source != nil && change.Flags&policy.FlagCustomersOnly == 0:
			p.unrestricted.AddWord(change.WordIndex, change.Mask)
		default:
			p.unrestricted.RemoveWord(change.WordIndex, change.Mask)
		}
		changeCount += bits.OnesCount64(change.Mask)
		if !isBulk {
			p.recent.addWord(setWord{change.WordIndex, change.Mask})
		}
	}
	isBulk = isBulk || changeCount*len(p.senders) > maxUrgentFanOut
	if isBulk && changeCount > 0 && len(p.senders) >= minLoggedSenderCount {
		changes = p.logChanges(tx, changes)
	}
	direct := directSends.Get()
	for _, sender := range p.senders {
		if changeCount > 0 || sender.external.getCount() > 0 {
			sender.backlog.noteChange(tx.Now)
		}
		needsWriter := sender.isStarted && sender.queueChanges(tx, changes, isBulk)
		if needsWriter && !isBulk {
			needsWriter = !sender.dequeueDirect(tx, direct)
		}
		if needsWriter {
			tx.Notify(sender.signal)
		}
	}
	direct.scheduleSend(tx, p)
	p.queueEmergencies(tx, changes)
}

// logChanges returns the changes that are left for the senders' own queues.
func (p *Pipeline) logChanges(tx *rib.Tx, changes []rib.BestChange) (remaining []rib.BestChange) {
	p.log.sequence++
	for position := range changes {
		if change := &changes[position]; change.Kind == rib.ChangeSelection || change.Kind == rib.ChangeAlternative && p.hasClients {
			p.log.add(change)
		} else {
			remaining = append(remaining, *change)
		}
	}
	for _, sender := range p.senders {
		if sender.isStarted && sender.needsWorker() {
			tx.Notify(sender.signal)
		}
	}
	return remaining
}

// SetSigningKey queues every advertised route that the router signs. With a nil key they are sent unsigned.
func (p *Pipeline) SetSigningKey(tx *rib.Tx, key *SigningKey) {
	previous := p.key
	p.key = key
	isAffected := func(sender *Sender) bool { return sender.isSigning() && sender.queue.advertised.Len() > 0 }
	if (key == nil || previous == nil) && slices.ContainsFunc(p.senders, isAffected) {
		// Going unsigned can precede a revocation, and a peer can reject unsigned routes, so neither change is paused or postponed.
		p.endResignDelays(tx)
	}
	p.awaitExpectedRollovers(tx)
	for _, sender := range p.senders {
		if !sender.isSigning() {
			continue
		}
		sender.queue.resignAdvertised(laneResigns)
		if key == nil || previous == nil {
			sender.backlog.hasSigningChange = true
			sender.backlog.noteChange(tx.Now)
		}
		if previous != nil && sender.sentKeys.containsKey(p.getKeyID(previous)) {
			sender.queue.resignAdvertised(laneRetiredKey)
			sender.retiredSKIs = append(sender.retiredSKIs, previous.SKI)
		}
		tx.Notify(sender.signal)
	}
}

func (p *Pipeline) getKeyID(key *SigningKey) model.KeyID {
	return model.KeyID{ASN: p.options.ASN, SKI: key.SKI}
}

// CountQueuedUnder returns at least the number of advertisements that an earlier signing key
// signed and whose replacements have not been dequeued.
func (p *Pipeline) CountQueuedUnder(_ *rib.ReadTx, ski model.SKI) (count int) {
	for _, sender := range p.senders {
		sender.mutex.Lock()
		count += sender.countQueuedUnder(ski)
		sender.mutex.Unlock()
	}
	return count
}

func (s *Sender) countQueuedUnder(ski model.SKI) int {
	if !slices.Contains(s.retiredSKIs, ski) {
		return 0
	}
	return s.queue.countLane(laneRetiredKey)
}

// findPrefixes returns the prefixes whose selected route matches or, on a route server, any usable one.
func (p *Pipeline) findPrefixes(scope rib.Scope, matches func(*rib.ReadTx, rib.Index, rib.Route) bool) *rib.Set {
	found := &rib.Set{}
	_ = p.options.Table.Scan(scope, func(tx *rib.ReadTx, index rib.Index) { // A closed table has no routes to find.
		if route := tx.GetBest(index); route.IsBest && matches(tx, index, route) {
			found.Add(index)
		}
		if p.hasClients && tx.MayHaveAlternative(index) {
			for route := range tx.Routes(index) {
				if !route.IsBest && route.State.IsUsable() && matches(tx, index, route) {
					found.Add(index)
				}
			}
		}
	}, nil)
	return found
}

// filterByPath returns the prefixes of word whose selected route has a path that matches.
func filterByPath(tx *rib.ReadTx, word setWord, matches func(rib.PathID) bool) (matched uint64) {
	// results holds recent answers by a hash of the path. Path 0 stands for no route, and never matches.
	var results [8]struct {
		path    rib.PathID
		isMatch bool
	}
	for mask := word.mask; mask != 0; mask &= mask - 1 {
		_, path, _, _ := tx.GetBestPath(rib.GetFirstIndex(word.index, mask))
		result := &results[uint32(path)*0x9e3779b1>>29]
		if result.path != path {
			result.path = path
			result.isMatch = path != 0 && matches(path)
		}
		if result.isMatch {
			matched |= mask & -mask
		}
	}
	return matched
}

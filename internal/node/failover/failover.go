// Package failover owns the choice among repository replicas. It hedges idempotent requests,
// so a silent or slow replica costs a fraction of a cycle.
package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// progressBytes is how much of a response must arrive within one hedge delay to count as progress.
const progressBytes = 64 << 10

const (
	// maxHedgeFactor limits how far slow answers lengthen the hedge delay.
	maxHedgeFactor = 5
	// maxHedgeDelay is below the timeouts of a CA's lease and ledger requests, so those outlast a silent replica.
	maxHedgeDelay = 3 * time.Second
)

// Group is a list of equivalent replicas. It prefers the one that answered last, and is safe
// for concurrent use.
type Group struct {
	baseURLs       []string
	hedgeDelay     time.Duration
	timeout        time.Duration
	preferredIndex atomic.Int64
	// shedTerm is that of the last leader which the group has left on request. It stays if it has had to return.
	shedTerm atomic.Uint64
	// leaderURL points to that leader in baseURLs, or is nil.
	leaderURL atomic.Pointer[string]
	// lastLatency and previousLatency are the durations of the last two successful attempts at short requests.
	lastLatency, previousLatency atomic.Int64
}

// NewGroup returns a Group of addresses, each "host:port" or "https://host:port". It starts with the first, and tries the others
// in a random order, so that the clients of a failed replica do not all move to the same one.
func NewGroup(addresses []string, cycle time.Duration) *Group {
	group := newOrderedGroup(addresses, cycle)
	others := group.baseURLs[min(1, len(addresses)):]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return group
}

func newOrderedGroup(addresses []string, cycle time.Duration) *Group {
	group := &Group{
		hedgeDelay: min(max(cycle/15, 100*time.Millisecond), maxHedgeDelay),
		timeout:    min(max(cycle/2, 3*time.Second), 30*time.Second),
	}
	for _, address := range addresses {
		group.baseURLs = append(group.baseURLs, "https://"+strings.TrimSuffix(strings.TrimPrefix(address, "https://"), "/"))
	}
	return group
}

// PreferNextReplica makes the next Call begin with another replica.
func (g *Group) PreferNextReplica() { g.preferredIndex.Add(1) }

// listAttemptIndexes returns the order of a call's attempts. A leader that has asked the group to leave is the last alternative,
// so that slow followers do not send their clients back to it.
func (g *Group) listAttemptIndexes() (indexes []int) {
	firstIndex, leaderURL := int(g.preferredIndex.Load()), g.leaderURL.Load()
	var leaderIndexes []int
	for offset := range g.baseURLs {
		if index := (firstIndex + offset) % len(g.baseURLs); offset > 0 && leaderURL == &g.baseURLs[index] {
			leaderIndexes = append(leaderIndexes, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, leaderIndexes...)
}

// computeHedgeDelay lengthens the delay after two slow answers in a row. The fastest replica was slow in both, so
// the repository is overloaded, and each further attempt would add a request and a TLS handshake to its load.
func (g *Group) computeHedgeDelay() time.Duration {
	latency := time.Duration(min(g.lastLatency.Load(), g.previousLatency.Load()))
	return min(max(3*latency, g.hedgeDelay), maxHedgeFactor*g.hedgeDelay, maxHedgeDelay)
}

func (g *Group) recordLatency(latency time.Duration) {
	g.previousLatency.Store(g.lastLatency.Swap(int64(latency)))
}

// Attempt is one request to one replica.
type Attempt struct {
	// BaseURL is "https://host:port".
	BaseURL  string
	progress chan struct{}
	transfer *transfer
}

// transfer is the progress of an Attempt, in blocks of progressBytes.
type transfer struct {
	blockCount atomic.Int64
	isUpload   atomic.Bool
	// comparedCount is blockCount at the last call of cancelSlowerTransfers.
	comparedCount int64
	cancel        context.CancelFunc
}

// TrackProgress returns a reader that postpones hedging and the timeout while body arrives quickly.
func (a Attempt) TrackProgress(body io.Reader) io.Reader {
	return &progressReader{body: body, attempt: a}
}

// TrackUpload returns a context whose request postpones hedging and the timeout while the replica keeps receiving its body.
func (a Attempt) TrackUpload(ctx context.Context) context.Context {
	return httpapi.WithUploadObserver(ctx, a.observeUpload)
}

func (a Attempt) observeUpload() {
	a.transfer.isUpload.Store(true)
	a.transfer.blockCount.Add(1)
	notify.Send(a.progress)
}

type progressReader struct {
	body      io.Reader
	attempt   Attempt
	byteCount int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	r.byteCount += count
	if r.byteCount >= progressBytes {
		r.attempt.transfer.blockCount.Add(int64(r.byteCount / progressBytes))
		r.byteCount %= progressBytes
		notify.Send(r.attempt.progress)
	}
	return count, err
}

// cancelSlowerTransfers cancels those that are behind one that still progresses, so that a slow link carries at most two.
func cancelSlowerTransfers(transfers []*transfer) {
	var maxCount int64
	for _, current := range transfers {
		if count := current.blockCount.Load(); count > current.comparedCount {
			current.comparedCount = count
			maxCount = max(maxCount, count)
		}
	}
	for _, current := range transfers {
		if current.comparedCount < maxCount {
			current.cancel()
		}
	}
}

// uploadTrialDuration is short because the slow link of an upload is mostly the sender's own, which a competitor shares.
const uploadTrialDuration = 2 * time.Second

// cancelSlowerUpload ends the trial of the last of transfers, and cancels it unless it has been twice as fast as the others.
// The trial must have begun with cancelSlowerTransfers.
func cancelSlowerUpload(transfers []*transfer) {
	competitor, others := transfers[len(transfers)-1], transfers[:len(transfers)-1]
	var othersCount int64
	for _, other := range others {
		othersCount += max(other.blockCount.Load()-other.comparedCount, 0)
	}
	if othersCount > 0 && competitor.blockCount.Load() <= 2*othersCount {
		competitor.cancel()
	}
}

type finalError struct{ error }

// MarkFinal makes Call return err without trying further replicas.
func MarkFinal(err error) error { return finalError{err} }

type outcome[Result any] struct {
	index        int
	result       Result
	err          error
	latency      time.Duration
	wasCancelled bool
	shedTerm     uint64
}

// Call returns the first successful result of send. It adds an attempt on the next replica
// whenever one fails, or none has made progress for expectedDelay plus the hedge delay.
// A response that keeps arriving competes with one further replica after each timeout, and an upload does so briefly.
// After httpapi.IsOverloaded it tries no further replica, and waits for its earlier attempts while that refusal repeats.
// Attempts run concurrently; all have returned when Call returns.
func Call[Result any](ctx context.Context, group *Group, expectedDelay time.Duration,
	send func(context.Context, Attempt) (Result, error),
) (result Result, err error) {
	replicaCount := len(group.baseURLs)
	if replicaCount == 0 {
		return result, errors.New("no repository replica is configured")
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	outcomes := make(chan outcome[Result], replicaCount)
	progress := make(chan struct{}, 1)
	indexes := group.listAttemptIndexes()
	var started []*transfer
	var slowTransferTimeout, uploadTrialEnd <-chan time.Time
	startAttempt := func() bool {
		if len(started) == replicaCount {
			return false
		}
		index := indexes[len(started)]
		group.preferredIndex.Store(int64(index))
		attemptContext, cancelAttempt := context.WithCancel(ctx)
		attempt := Attempt{group.baseURLs[index], progress, &transfer{cancel: cancelAttempt}}
		started = append(started, attempt.transfer)
		attempts.Go(func() {
			defer cancelAttempt()
			startedAt := time.Now()
			var shedTerm atomic.Uint64
			result, err := send(httpapi.WithShedObserver(attemptContext, shedTerm.Store), attempt)
			attempt.transfer.blockCount.Store(0)
			outcomes <- outcome[Result]{index, result, err, time.Since(startedAt), attemptContext.Err() != nil, shedTerm.Load()}
		})
		return true
	}
	var failures []error
	isShortRequest, isOverloaded := expectedDelay < group.hedgeDelay, false
	for startAttempt(); len(failures) < replicaCount; {
		delay := group.computeHedgeDelay()
		if len(started) == replicaCount {
			delay = group.timeout
		} else if isOverloaded {
			delay = max(delay, group.timeout/4)
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil {
				group.preferredIndex.Store(int64(finished.index))
				if finished.shedTerm != 0 && group.shedTerm.Swap(finished.shedTerm) != finished.shedTerm {
					group.leaderURL.Store(&group.baseURLs[finished.index])
					group.PreferNextReplica()
				}
				if isShortRequest {
					group.recordLatency(finished.latency)
				}
				return finished.result, nil
			}
			if ctx.Err() != nil {
				return result, ctx.Err()
			}
			if final, isFinal := errors.AsType[finalError](finished.err); isFinal {
				return result, final.error
			}
			isOverloaded = httpapi.IsOverloaded(finished.err)
			isLast, hasOthers := finished.index == indexes[len(started)-1], len(started)-len(failures) > 1
			if isOverloaded && isLast && hasOthers {
				started = started[:len(started)-1] // The next attempt asks the same replica, in case the earlier answer is lost.
				continue
			}
			failures = append(failures, fmt.Errorf("%s: %w", group.baseURLs[finished.index], finished.err))
			if isOverloaded && !hasOthers {
				return result, errors.Join(failures...)
			} else if !finished.wasCancelled && !isOverloaded {
				startAttempt()
			}
		case <-progress:
			isShortRequest = false
			if slowTransferTimeout == nil {
				slowTransferTimeout = time.After(group.timeout)
			}
		case <-slowTransferTimeout:
			slowTransferTimeout = nil
			cancelSlowerTransfers(started)
			isUpload := slices.ContainsFunc(started, func(current *transfer) bool { return current.isUpload.Load() })
			if startAttempt() && isUpload {
				uploadTrialEnd = time.After(uploadTrialDuration)
			}
		case <-uploadTrialEnd:
			cancelSlowerUpload(started)
		case <-time.After(expectedDelay + delay):
			if isOverloaded = false; !startAttempt() {
				return result, errors.Join(append(failures, fmt.Errorf("no repository replica answered within %s", expectedDelay+delay))...)
			}
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
	return result, errors.Join(failures...)
}

package publication

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// minWatchInterval lets one response cover many changes while the repository is busy.
	minWatchInterval = 5 * time.Millisecond
	// meanRecheckInterval is how often an unchanged member's CA reads the repository, which repeats what has failed locally.
	meanRecheckInterval = 10 * time.Minute
	// Each client of a hosted CA has at most maxMemberConnectionCount connections to a replica, and closes one after memberIdleTimeout.
	maxMemberConnectionCount = 2
	memberIdleTimeout        = 5 * time.Second
	// maxClockStep is the change of the local clock's error at which every CA reads the repository's time again.
	maxClockStep = 5 * time.Second
)

// Watch replaces the long-polls and the periodic requests of the CAs in one process with a single long-poll.
// It is safe for concurrent use.
type Watch struct {
	client       *Client
	requestSlots chan struct{}

	mutex   sync.Mutex
	members map[uint32]*MemberWatch
	// cancelPoll ends the request in progress, which lacks a new member.
	cancelPoll     context.CancelFunc
	ledgerPosition uint64
	confirmedAt    time.Time
	lastError      error
}

// MemberWatch is one member's part of a Watch. Its methods also accept nil, for a CA that polls by itself.
type MemberWatch struct {
	watch     *Watch
	asn       uint32
	admission *admission
	// The remaining fields require watch.mutex.
	version uint64
	// logChanged closes when the log or the ledger may have changed, and changed when anything else may have.
	logChanged, changed chan struct{}
	recheckAt           time.Time
}

// NewWatch returns a Watch that uses client, which has the credentials of a hosting process.
func NewWatch(client *Client) *Watch {
	return &Watch{
		client: client, requestSlots: make(chan struct{}, maxProcessRequestCount), members: map[uint32]*MemberWatch{}, cancelPoll: func() {},
	}
}

// NewClient returns the client of a member's CA, which is watched until Close. It has its own connections, so the repository
// authenticates and limits it like any CA.
func (w *Watch) NewClient(credentials *identity.Credentials) *Client {
	member := &MemberWatch{
		watch: w, asn: credentials.Identity().ASN, admission: newAdmission(w.requestSlots),
		logChanged: make(chan struct{}), changed: make(chan struct{}),
	}
	client := newClient(credentials, w.client.replicas, w.client.clock)
	client.Watch = member
	member.LimitConnections(client.http)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.members[member.asn] = member
	w.cancelPoll()
	return client
}

// LimitConnections configures a new client of the replicas, so that thousands of CAs can be busy at once.
func (m *MemberWatch) LimitConnections(client *httpapi.Client) {
	if m != nil {
		client.GetTransport().IdleConnTimeout, client.GetTransport().MaxConnsPerHost = memberIdleTimeout, maxMemberConnectionCount
	}
}

// GetLedgerPosition returns the position at the last response, or 0.
func (w *Watch) GetLedgerPosition() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.ledgerPosition
}

// Run polls until ctx ends, with requests of at most wait. It passes each response to apply, and polls again at once if that fails.
func (w *Watch) Run(ctx context.Context, wait time.Duration, apply func(context.Context, api.MemberChanges) error) {
	backOff := retry.NewBackOff(min(wait, time.Second))
	request := api.MemberWatch{}
	var clockOffset time.Duration
	for ctx.Err() == nil {
		pollContext, members := w.preparePoll(ctx, &request)
		startedAt := time.Now()
		changes, err := callLog[api.MemberChanges](pollContext, w.client, convertSeconds(request.WaitSeconds), api.PathMemberWatch, request)
		if err != nil && pollContext.Err() != nil {
			request.WaitSeconds = 0 // The new member's version is unknown.
			continue
		} else if err != nil {
			w.mutex.Lock()
			w.lastError = err
			w.mutex.Unlock()
			request.WaitSeconds = 0
			clock.Sleep(ctx, backOff.NextBackOff())
			continue
		}
		isClockStepped := (time.Until(changes.Time) - clockOffset).Abs() > maxClockStep
		if isClockStepped {
			clockOffset = time.Until(changes.Time)
		}
		w.applyChanges(members, changes, isClockStepped)
		request.LedgerPosition, request.WaitSeconds = changes.LedgerPosition, wait.Seconds()
		if apply(ctx, changes) != nil {
			clock.Sleep(ctx, backOff.NextBackOff())
			continue
		}
		request.TrustHash, request.HostingLease = changes.TrustHash, changes.HostingLease
		backOff.Reset()
		clock.Sleep(ctx, minWatchInterval-time.Since(startedAt))
	}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// preparePoll sets request.Versions, and returns the request's context and its members. Only a long-poll is cancelled.
func (w *Watch) preparePoll(ctx context.Context, request *api.MemberWatch) (context.Context, map[uint32]*MemberWatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.cancelPoll()
	request.Versions = request.Versions[:0]
	members := make(map[uint32]*MemberWatch, len(w.members))
	for asn, member := range w.members {
		members[asn] = member
		request.Versions = request.Versions.AppendVersion(asn, member.version)
		if member.version == 0 {
			request.WaitSeconds = 0
		}
	}
	if request.WaitSeconds > 0 {
		ctx, w.cancelPoll = context.WithCancel(ctx)
	}
	return ctx, members
}

func (w *Watch) applyChanges(members map[uint32]*MemberWatch, changes api.MemberChanges, wakesAll bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.ledgerPosition, w.confirmedAt, w.lastError = changes.LedgerPosition, now, nil
	for asn, version := range changes.Versions.IterateVersions() {
		if member := members[asn]; member != nil {
			if member.version>>32 != version>>32 {
				member.recheckAt = time.Time{}
			}
			member.version = version
			replaceChannel(&member.logChanged)
		}
	}
	for _, member := range members {
		if wakesAll || now.After(member.recheckAt) {
			member.wakeReaders()
			member.recheckAt = now.Add(meanRecheckInterval/2 + rand.N(meanRecheckInterval))
		}
	}
}

// wakeReaders requires watch.mutex.
func (m *MemberWatch) wakeReaders() {
	replaceChannel(&m.changed)
	replaceChannel(&m.logChanged)
}

func replaceChannel(channel *chan struct{}) {
	close(*channel)
	*channel = make(chan struct{})
}

// WatchChanges returns a channel that closes once a later read of the lease or of the CA's keys may be outdated. It is nil for a nil m.
func (m *MemberWatch) WatchChanges() <-chan struct{} {
	if m == nil {
		return nil
	}
	m.watch.mutex.Lock()
	defer m.watch.mutex.Unlock()
	return m.changed
}

// GetConfirmation returns when the repository last answered the process, and the error of any later request.
func (m *MemberWatch) GetConfirmation() (time.Time, error) {
	if m == nil {
		return time.Time{}, nil
	}
	m.watch.mutex.Lock()
	defer m.watch.mutex.Unlock()
	return m.watch.confirmedAt, m.watch.lastError
}

// observeFailure ends the member's waits, as the same fault would end a long-poll, so that their callers retry.
func (m *MemberWatch) observeFailure(err error) {
	if m != nil && err != nil {
		m.watch.mutex.Lock()
		defer m.watch.mutex.Unlock()
		m.wakeReaders()
	}
}

// replaceLongPoll waits in place of the replica, and then sets *waitSeconds to 0. *changed belongs to the caller's sequence of polls.
func (m *MemberWatch) replaceLongPoll(ctx context.Context, changed *<-chan struct{}, waitSeconds *float64) {
	if m == nil || *waitSeconds == 0 {
		return
	}
	if *changed != nil {
		select {
		case <-*changed:
		case <-ctx.Done():
		}
	}
	m.watch.mutex.Lock()
	defer m.watch.mutex.Unlock()
	*changed, *waitSeconds = m.logChanged, 0
}

func (m *MemberWatch) close() {
	if m != nil {
		m.watch.mutex.Lock()
		defer m.watch.mutex.Unlock()
		if m.watch.members[m.asn] == m {
			delete(m.watch.members, m.asn)
		}
	}
}

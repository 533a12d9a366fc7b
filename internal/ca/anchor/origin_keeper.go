package anchor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	alarmOriginsRetained = "origins_retained"
	maxMirrorInterval    = 10 * time.Second
	// departureRefreshTimeout leaves most of the publisher's attempt for signing the copies.
	departureRefreshTimeout = 750 * time.Millisecond
	// keeperPollInterval is how often a request checks whether the keeper has done what it waits for.
	keeperPollInterval = 10 * time.Millisecond
)

// originKeeper feeds an originSelector from the repository. It is the trust anchor's publisher.RetentionSource.
type originKeeper struct {
	node          *ca.Node
	readRequested chan struct{}
	// exchangeReturns is anchorDaemon.exchangeReturns.
	exchangeReturns func(returnNumbers) returnNumbers
	// file and its content, stored, belong to the publisher's goroutine.
	file   *ca.StateFile[savedOrigins]
	stored savedOrigins
	// resumeOnce selects the call of SelectROAs that resumes the departures of an earlier process.
	resumeOnce sync.Once

	mutex    sync.Mutex
	selector *originSelector
	// readAt, on clock.Now, is the start of the latest successful read, and readError the result of the latest read.
	readAt    time.Duration
	readError error
	// published is nil until the publisher has read its point.
	published []api.RetainedOrigins
}

func newOriginKeeper(node *ca.Node, exchangeReturns func(returnNumbers) returnNumbers) (*originKeeper, error) {
	file := ca.NewStateFile[savedOrigins](node.Settings, originsFileName, node.Daemon.Alarms, alarmOriginsNotSaved)
	stored, err := file.LoadState()
	if err != nil {
		return nil, err
	}
	keeper := &originKeeper{node: node, readRequested: make(chan struct{}, 1), file: file, stored: stored,
		exchangeReturns: exchangeReturns, selector: newOriginSelector(model.Cycle(node.Settings.Cycle))}
	keeper.selector.saved = stored
	node.Publisher.SetRetentionSource(keeper)
	httpapi.HandleQuery(node.Daemon.Mux, "GET "+api.PathOrigins, httpapi.AllowRead, func(*http.Request) ([]api.RetainedOrigins, error) {
		return keeper.listPublished()
	})
	httpapi.HandleJSON(node.Daemon.Mux, "POST "+api.PathOriginsEnd, httpapi.AllowFederation(identity.RoleOperator), keeper.endOrigins)
	return keeper, nil
}

// mirrorRepository reads the members' objects until ctx ends.
func (k *originKeeper) mirrorRepository(ctx context.Context) error {
	directory := membersDirectory(k.node.Settings.MembersDirectory)
	storeReplicas := func() error { return directory.storeReplicas(k.node.Settings.Repository) }
	if err := new(durable.TimeoutWriter).RunWrite(string(directory), storeReplicas); err != nil {
		k.node.Daemon.Logger.Warn("saving the replica addresses failed", "error", err)
	}
	mirror := rrdp.NewClient(k.node.Daemon.Credentials, k.node.Settings.Repository, k.node.Settings.Cycle.Duration())
	defer mirror.Close()
	for ctx.Err() == nil {
		startedAt := clock.Now()
		update, err := mirror.Sync(ctx)
		k.mutex.Lock()
		k.readError = err
		if err == nil {
			k.selector.applyChanges(update.Changes)
			k.readAt = startedAt
			k.node.Publisher.ReviewRetention()
		}
		k.mutex.Unlock()
		delay := min(k.selector.cycle.PollInterval(), maxMirrorInterval)
		if err != nil {
			delay = min(delay, time.Second)
		}
		select {
		case <-ctx.Done():
		case <-k.readRequested:
		case <-time.After(delay):
		}
	}
	return nil
}

// waitUntil returns false if ctx ends before condition, which runs under the mutex, holds.
func (k *originKeeper) waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		k.mutex.Lock()
		isMet := condition()
		k.mutex.Unlock()
		if isMet || !clock.Sleep(ctx, keeperPollInterval) {
			return isMet
		}
	}
}

// refreshMirror returns once a read that started after the call has been applied.
func (k *originKeeper) refreshMirror(ctx context.Context) error {
	requestedAt := clock.Now()
	notify.Send(k.readRequested)
	var readError error
	isRead := k.waitUntil(ctx, func() bool {
		readError = k.readError
		return k.readAt >= requestedAt
	})
	if !isRead {
		return fmt.Errorf("read the members' ROAs: %w", cmp.Or(readError, ctx.Err()))
	}
	return nil
}

// SelectROAs implements publisher.RetentionSource.
func (k *originKeeper) SelectROAs(ctx context.Context, input publisher.RetentionInput) (publisher.RetainedROAs, error) {
	k.synchronizeReturns()
	defer k.synchronizeReturns()
	var stored memberCertificates
	k.resumeOnce.Do(func() { // The daemon raises an alarm for an unreadable file.
		stored, _ = membersDirectory(k.node.Settings.MembersDirectory).readMembers(k.node.GetIssuer().Certificate)
	})
	k.mutex.Lock()
	k.selector.decisions = k.node.Ledger.GetView().State
	k.selector.resumeDepartures(input, stored.revoked)
	hasDeparture := k.selector.recordDepartures(input)
	hasMirror, departedASNs := k.readAt != 0, slices.Collect(maps.Keys(k.selector.departed))
	lostASNs := slices.Collect(maps.Keys(k.selector.listLostROAs(input)))
	k.mutex.Unlock()
	var readErr error
	var changes []publication.Change
	if !hasMirror {
		changes, readErr = k.readMembers(ctx, slices.Concat(departedASNs, lostASNs))
	}
	if hasDeparture && (hasMirror || readErr != nil) {
		refresh, cancel := context.WithTimeout(ctx, departureRefreshTimeout)
		defer cancel()
		readErr = k.refreshMirror(refresh)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.selector.decisions = k.node.Ledger.GetView().State
	switch {
	case k.readAt == 0 && readErr != nil:
		return nil, readErr
	case k.readAt == 0:
		defer clear(k.selector.directories) // The first read starts from an empty mirror.
		k.selector.applyChanges(changes)
		return k.selector.selectDepartedROAs(input, time.Now()), nil
	case readErr != nil:
		k.node.Daemon.Logger.Warn("the ROAs of a removed member are copied from an earlier read", "error", readErr)
	}
	return k.selector.selectROAs(input, time.Now()), nil
}

func (k *originKeeper) synchronizeReturns() {
	k.mutex.Lock()
	returns := k.selector.returns
	k.mutex.Unlock()
	returns = k.exchangeReturns(returns)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.selector.returns = returns
}

// readMembers returns the objects of a few members, for a revocation that cannot wait for the first read of the whole repository.
func (k *originKeeper) readMembers(ctx context.Context, asns []uint32) (changes []publication.Change, err error) {
	for _, asn := range asns {
		objects, err := k.node.Repository.ReadMemberObjects(ctx, asn)
		if err != nil {
			return nil, fmt.Errorf("read the ROAs of AS%d: %w", asn, err)
		}
		changes = append(changes, publication.DiffObjects(nil, objects)...)
	}
	return changes, nil
}

// ConfirmROAs implements publisher.RetentionSource.
func (k *originKeeper) ConfirmROAs(retained publisher.RetainedROAs) {
	k.mutex.Lock()
	k.selector.confirmSelection(retained)
	saved := k.selector.saved
	k.mutex.Unlock()
	if !saved.isEqual(k.stored) && k.file.SaveState(saved) == nil { // A failure raises an alarm.
		k.stored = saved
	}
	k.setPublished(retained)
}

func (k *originKeeper) setPublished(retained publisher.RetainedROAs) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.selector.causes == nil {
		return
	}
	k.published = []api.RetainedOrigins{}
	var subjects []string
	for _, asn := range slices.Sorted(maps.Keys(retained)) {
		cause := cmp.Or(k.selector.causes[asn], api.OriginsMemberRevoked)
		k.published = append(k.published, api.RetainedOrigins{ASN: asn, Cause: cause, PayloadCount: len(retained[asn])})
		subjects = append(subjects, fmt.Sprintf("AS%d (%s)", asn, cause))
	}
	k.node.SetListAlarm(alarmOriginsRetained,
		"the trust anchor publishes these members' last ROAs until they return, or until 'pathseal federation end-origins'", subjects)
}

func (k *originKeeper) listPublished() ([]api.RetainedOrigins, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.published == nil {
		return nil, httpapi.Errorf(http.StatusServiceUnavailable, "the trust anchor has not read the repository since its start")
	}
	return k.published, nil
}

func (k *originKeeper) endOrigins(request *http.Request, input api.OriginsEnd) (ended api.RetainedOrigins, err error) {
	if err := ledger.ValidateReason(input.Reason); err != nil {
		return ended, httpapi.Errorf(http.StatusBadRequest, "%v", err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), ca.AcknowledgementTimeout)
	defer cancel()
	basis, err := k.node.Repository.ReadLedgerPosition(ctx)
	if err == nil {
		err = k.refreshMirror(ctx)
	}
	if err != nil {
		return ended, httpapi.Errorf(http.StatusServiceUnavailable, "nothing was changed: %v", err)
	}
	published, err := k.listPublished()
	if err != nil {
		return ended, err
	}
	isMember := func(origins api.RetainedOrigins) bool { return origins.ASN == input.ASN }
	index := slices.IndexFunc(published, isMember)
	if index < 0 {
		return ended, httpapi.Errorf(http.StatusNotFound, "the trust anchor publishes no ROA for AS%d", input.ASN)
	}
	k.mutex.Lock()
	entry := k.selector.newOriginsEnd(input.ASN)
	k.mutex.Unlock()
	entry.Basis, entry.Actor, entry.Reason = basis, httpapi.GetCaller(request).String(), input.Reason
	if err := k.node.CommitRequest(ctx, entry); err != nil {
		return ended, err
	}
	k.node.Publisher.ReviewRetention()
	if !k.waitUntil(ctx, func() bool { return !slices.ContainsFunc(k.published, isMember) }) {
		return ended, httpapi.Errorf(http.StatusServiceUnavailable, "the end of the origins of AS%d is recorded, but not published yet",
			input.ASN)
	}
	return published[index], nil
}

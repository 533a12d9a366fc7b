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

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	// alarmOriginsRetained (warning) means that the trust anchor publishes the last ROAs of a revoked or expired member. Action: Once it has
	// left for good, run `federation end-origins`.
	alarmOriginsRetained    = "origins_retained"
	releasedOriginsFileName = "retained-origins.json"
	maxMirrorInterval       = 10 * time.Second
	// departureRefreshTimeout leaves most of the publisher's attempt for signing the copies.
	departureRefreshTimeout = 750 * time.Millisecond
	// renewerPollInterval is how often a request checks whether the renewer has done what it waits for.
	renewerPollInterval = 10 * time.Millisecond
)

// originRetainer feeds an originSelector from the repository. It is the trust anchor's publisher.RetentionSource.
type originRetainer struct {
	anchor        *anchorDaemon
	readRequested chan struct{}

	mutex    sync.Mutex
	selector *originSelector
	// readAt, on clock.Now, is the start of the latest successful read, and readError the result of the latest read.
	readAt    time.Duration
	readError error
	// causes holds api.RetainedOrigins.Cause for the latest selection. It is nil before the first.
	causes map[uint32]string
	// published is nil until the publisher has read its point.
	published []api.RetainedOrigins
}

func newOriginRetainer(anchor *anchorDaemon) *originRetainer {
	node := anchor.Node
	selector := newOriginSelector(model.Cycle(node.Settings.Cycle))
	renewer := &originRetainer{anchor: anchor, readRequested: make(chan struct{}, 1), selector: selector}
	node.Publisher.SetRetentionSource(renewer)
	httpapi.HandleQuery(node.Daemon.Mux, "GET "+api.PathOrigins, httpapi.AllowRead, func(*http.Request) ([]api.RetainedOrigins, error) {
		return renewer.listPublished()
	})
	httpapi.HandleJSON(node.Daemon.Mux, "POST "+api.PathOriginsEnd, httpapi.AllowFederation(identity.RoleOperator), renewer.endOrigins)
	return renewer
}

// mirrorRepository reads the members' objects until ctx ends.
func (k *originRetainer) mirrorRepository(ctx context.Context) error {
	mirror := rrdp.NewClient(k.anchor.Daemon.Credentials, k.anchor.Settings.Repository, k.anchor.Settings.Cycle.Duration())
	defer mirror.Close()
	for ctx.Err() == nil {
		startedAt := clock.Now()
		update, err := mirror.Sync(ctx)
		k.mutex.Lock()
		k.readError = err
		if err == nil {
			k.selector.applyChanges(update.Changes)
			k.readAt = startedAt
			k.anchor.Publisher.ReviewRetention()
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
func (k *originRetainer) waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		k.mutex.Lock()
		isMet := condition()
		k.mutex.Unlock()
		if isMet || !clock.Sleep(ctx, renewerPollInterval) {
			return isMet
		}
	}
}

// refreshMirror returns once a read that started after the call has been applied.
func (k *originRetainer) refreshMirror(ctx context.Context) error {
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

// SelectROAs implements publisher.RetentionSource. The log has the copies before they are published, so no recovery loses them alone.
func (k *originRetainer) SelectROAs(ctx context.Context, input publisher.RetentionInput) (publisher.RetainedROAs, error) {
	state := k.anchor.getState()
	in := originInputs{
		certificates: groupByMember(input.Next), withdrawn: groupByMember(input.ListWithdrawn()), issuer: k.anchor.GetIssuer(),
	}
	if !state.AreOriginsImported {
		in.released = k.listReleasedROAs(state, input)
	}
	departedASNs := listDepartedASNs(state)
	asns := slices.Concat(departedASNs, slices.Collect(maps.Keys(in.released)), slices.Collect(maps.Keys(in.withdrawn)))
	changes, err := k.readDepartedMembers(ctx, slices.Compact(slices.Sorted(slices.Values(asns))))
	if err != nil {
		return nil, err
	}
	var selectionErr error
	state, err = k.anchor.commitEvents(ctx, func(state federation.State) (events []authority.Event) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		in.now = time.Now()
		if k.readAt == 0 {
			defer clear(k.selector.directories) // The first read starts from an empty mirror.
			k.selector.applyChanges(changes)
		}
		events, selectionErr = k.selector.listEvents(state, in)
		// A member that has departed meanwhile has not been read. Its departure causes another call.
		return slices.DeleteFunc(events, func(event authority.Event) bool {
			return state.Members[event.Member].Departed.IsSet() && !slices.Contains(departedASNs, event.Member)
		})
	})
	if err := cmp.Or(err, selectionErr); err != nil {
		return nil, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	retained := k.selector.listRetainedROAs(state)
	k.causes = map[uint32]string{}
	for asn := range retained {
		k.causes[asn] = state.Members[asn].Origins.Cause
	}
	return retained, nil
}

func listDepartedASNs(state federation.State) []uint32 {
	return slices.DeleteFunc(state.ListASNs(), func(asn uint32) bool { return !state.Members[asn].Departed.IsSet() })
}

// readDepartedMembers makes the mirror current for asns. Before its first read, it returns their objects instead.
func (k *originRetainer) readDepartedMembers(ctx context.Context, asns []uint32) ([]publication.Change, error) {
	k.mutex.Lock()
	hasMirror := k.readAt != 0
	k.mutex.Unlock()
	if len(asns) == 0 {
		return nil, nil
	} else if !hasMirror {
		return k.readMembers(ctx, asns)
	}
	ctx, cancel := context.WithTimeout(ctx, departureRefreshTimeout)
	defer cancel()
	if err := k.refreshMirror(ctx); err != nil {
		k.anchor.Daemon.Logger.Warn("the ROAs of a removed member are copied from an earlier read", "error", err)
	}
	return nil, nil
}

// releasedOrigins is the part of release 0.3.0's releasedOriginsFileName that a recovery of the repository can have lost.
type releasedOrigins struct {
	Epoch uint64                 `json:"epoch"`
	ROAs  publisher.RetainedROAs `json:"roas"`
}

// listReleasedROAs returns the published copies, and the saved ones of members that are still revoked.
func (k *originRetainer) listReleasedROAs(state federation.State, input publisher.RetentionInput) publisher.RetainedROAs {
	released := publisher.RetainedROAs{}
	maps.Copy(released, input.Published)
	saved, err := ca.NewStateFile[releasedOrigins](k.anchor.Settings, releasedOriginsFileName, nil, "").LoadState()
	if err != nil {
		k.anchor.Daemon.Logger.Warn("the saved origins of an earlier release are ignored", "error", err)
	}
	for asn, payloads := range saved.ROAs {
		if member := state.Members[asn]; saved.Epoch != input.Epoch && !member.IsCertified() && len(member.OriginsEnds) == 0 {
			released[asn] = payloads
		}
	}
	return released
}

// readMembers returns the objects of a few members, for a revocation that cannot wait for the first read of the whole repository.
func (k *originRetainer) readMembers(ctx context.Context, asns []uint32) (changes []publication.Change, err error) {
	for _, asn := range asns {
		objects, err := k.anchor.Repository.ReadMemberObjects(ctx, asn)
		if err != nil {
			return nil, fmt.Errorf("read the ROAs of AS%d: %w", asn, err)
		}
		changes = append(changes, publication.DiffObjects(nil, objects)...)
	}
	return changes, nil
}

// ConfirmROAs implements publisher.RetentionSource.
func (k *originRetainer) ConfirmROAs(retained publisher.RetainedROAs) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.causes == nil {
		return
	}
	k.published = []api.RetainedOrigins{}
	var subjects []string
	for _, asn := range slices.Sorted(maps.Keys(retained)) {
		cause := cmp.Or(k.causes[asn], api.OriginsMemberRevoked)
		k.published = append(k.published, api.RetainedOrigins{ASN: asn, Cause: cause, PayloadCount: len(retained[asn])})
		subjects = append(subjects, fmt.Sprintf("AS%d (%s)", asn, cause))
	}
	k.anchor.SetListAlarm(alarmOriginsRetained,
		"the trust anchor publishes these members' last ROAs until they return, or until 'pathseal federation end-origins'", subjects)
}

func (k *originRetainer) listPublished() ([]api.RetainedOrigins, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.published == nil {
		return nil, httpapi.Errorf(http.StatusServiceUnavailable, "the trust anchor has not read the repository since its start")
	}
	return k.published, nil
}

func (k *originRetainer) endOrigins(request *http.Request, input api.OriginsEnd) (ended api.RetainedOrigins, err error) {
	if err := ledger.ValidateReason(input.Reason); err != nil {
		return ended, httpapi.Errorf(http.StatusBadRequest, "%v", err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), ca.AcknowledgementTimeout)
	defer cancel()
	if err := k.refreshMirror(ctx); err != nil {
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
	enrolmentSKI := k.anchor.getState().Members[input.ASN].Enrolment.SKI
	state, err := k.anchor.commitEvents(ctx, func(state federation.State) []authority.Event {
		member := state.Members[input.ASN]
		if member.Enrolment.SKI != enrolmentSKI {
			return nil
		}
		k.mutex.Lock()
		defer k.mutex.Unlock()
		end := k.selector.newOriginsEnd(input.ASN, member, k.anchor.getClock().Now)
		end.Actor, end.Reason = httpapi.GetCaller(request).String(), input.Reason
		return []authority.Event{end}
	})
	if err != nil {
		return ended, httpapi.Errorf(http.StatusServiceUnavailable, "the repository has not acknowledged the request; repeat it: %w", err)
	} else if state.Members[input.ASN].Enrolment.SKI != enrolmentSKI {
		return ended, httpapi.Errorf(http.StatusPreconditionFailed, "AS%d has enrolled again since the request", input.ASN)
	}
	k.anchor.Publisher.ReviewRetention()
	if !k.waitUntil(ctx, func() bool { return !slices.ContainsFunc(k.published, isMember) }) {
		return ended, httpapi.Errorf(http.StatusServiceUnavailable, "the end of the origins of AS%d is recorded, but not published yet",
			input.ASN)
	}
	return published[index], nil
}

package member

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	maxRolloverIDLength = 128
)

var errQuarantineWithoutEmergency = httpapi.Errorf(http.StatusBadRequest, "quarantine requires emergency")

func (m *member) registerHandlers() {
	m.registerRouterRequests()
	mux := m.Daemon.Mux
	m.registerROAHandlers()
	allowWrite := httpapi.AllowSameNetwork(identity.RoleOperator)
	m.registerASPAHandlers()
	httpapi.HandleJSON(mux, "POST "+api.PathRollovers, allowWrite, m.handleRolloverRequest)
	httpapi.HandleJSON(mux, "POST "+api.PathRolloverDryRun, allowWrite, m.handleDryRun)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyRevoke, allowWrite, m.handleKeyRevocation)
	httpapi.HandleJSON(mux, "POST "+api.PathFreeze, allowWrite, m.handleFreeze)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyEnrol, allowWrite, m.handleKeyEnrolment)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyConfirm, allowWrite, m.handleSwitchConfirmation)
	httpapi.HandleQuery(mux, "GET "+api.PathKeyHistory, httpapi.AllowRead, requireLease(m, m.handleHistoryQuery))
	httpapi.HandleQuery(mux, "GET "+api.PathRollovers+"/{id}", httpapi.AllowRead, awaitTakeover(m, m.handleRolloverQuery))
	httpapi.HandleQuery(mux, "GET "+api.PathRollovers, httpapi.AllowRead, awaitTakeover(m, func(*http.Request) ([]api.RolloverStatus, error) {
		return readLocked(m, m.listStatuses), nil
	}))
	httpapi.HandleQuery(mux, "GET "+api.PathKeys, httpapi.AllowRead, requireLease(m, m.handleKeyQuery))
	httpapi.HandleQuery(mux, "GET "+api.PathFreeze, httpapi.AllowRead, requireLease(m, func(*http.Request) (api.Freeze, error) {
		return api.Freeze{Frozen: readLocked(m, m.isFrozen)}, nil
	}))
	httpapi.HandleQuery(mux, "GET "+api.PathHistory, httpapi.AllowRead, func(*http.Request) ([]api.KeyEvent, error) {
		return m.events.readEvents()
	})
}

// awaitTakeover delays a query while a CA that has just gained the lease is about to learn its routers, keys and rollovers.
func awaitTakeover[T any](m *member, handle func(*http.Request) (T, error)) func(*http.Request) (T, error) {
	return func(request *http.Request) (T, error) {
		if status := m.Lease.GetStatus(); status.State == api.LeaseActive && status.Error == "" {
			m.waitForRecovery(request.Context())
		}
		return handle(request)
	}
}

// requireLease refuses a query unless this process holds the lease, since a successor may have revoked any key.
func requireLease[T any](m *member, handle func(*http.Request) (T, error)) func(*http.Request) (T, error) {
	return func(request *http.Request) (result T, err error) {
		if request.URL.Query().Has(api.QueryUnconfirmed) {
			return awaitTakeover(m, handle)(request)
		}
		if err := m.Lease.Confirm(request.Context()); err != nil {
			return result, httpapi.Errorf(http.StatusServiceUnavailable, "%v", err)
		}
		if !m.waitForRecovery(request.Context()) {
			return result, httpapi.Errorf(http.StatusServiceUnavailable, "this CA has not read its keys back from the repository yet")
		}
		return handle(request)
	}
}

func readLocked[T any](m *member, read func() T) T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return read()
}

// waitUntil evaluates condition under the mutex after each commit, and reports whether it held within timeout.
func (m *member) waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		m.mutex.Lock()
		holds := condition()
		committed := m.committed
		m.mutex.Unlock()
		if holds || ctx.Err() != nil {
			return holds
		}
		select {
		case <-committed:
		case <-ctx.Done():
		}
	}
}

// submitRequest runs an operator's request on the event loop. It succeeds only once the disk and the repository
// have its effect, and isRecorded, unless it is nil, holds for m.ledger. apply does not run after submitRequest has returned.
func (m *member) submitRequest(request *http.Request, apply func(actor string, now time.Time) error, isRecorded func() bool) error {
	ctx := request.Context()
	deadline := time.Now().Add(ca.RecordTimeout)
	m.waitForRecovery(ctx)
	var refusal error
	var recordCount int
	err := m.saveInput(ctx, func(now time.Time) {
		if ctx.Err() == nil {
			m.awaitedRecordCounts = append(m.awaitedRecordCounts, &recordCount)
			refusal = apply(httpapi.GetCaller(request).String(), now)
		}
	})
	isDurable := func() bool {
		return m.acknowledgedRecordCount >= max(recordCount, 1) && (isRecorded == nil || isRecorded())
	}
	switch clockError := m.Publisher.CheckClock(); {
	case refusal != nil:
		return refusal
	case clockError != nil:
		return httpapi.Errorf(http.StatusPreconditionFailed,
			"no key is published or revoked until the clock is right; the request then takes effect: %v", clockError)
	case ctx.Err() == nil && err != nil:
		return httpapi.Errorf(http.StatusInsufficientStorage, "the request is being carried out, but a restart may lose it: %v", err)
	case ctx.Err() == nil && m.waitUntil(ctx, time.Until(deadline), isDurable):
		return nil
	case ctx.Err() != nil:
		return httpapi.Errorf(http.StatusServiceUnavailable, "the CA is stopping or has lost its lease, so the request may have no effect")
	}
	return httpapi.Errorf(http.StatusGatewayTimeout, "the request is not durable yet: the repository has not acknowledged it; "+
		"the CA keeps retrying, but would lose it with its disk or its lease")
}

// waitForRecovery waits a little for the first read-back. A request that precedes it cannot lift a quarantine,
// or name a key that the disk lacks.
func (m *member) waitForRecovery(ctx context.Context) bool {
	return m.waitUntil(ctx, ca.RecordTimeout/2, func() bool { return m.recovered })
}

func checkRolloverRequest(input api.RolloverRequest) error {
	switch {
	case !input.Emergency && input.Quarantine:
		return errQuarantineWithoutEmergency
	case !input.Emergency && (!input.SuspectedAt.IsZero() || input.AgeSeconds != 0):
		return httpapi.Errorf(http.StatusBadRequest, "suspected_at or age_seconds requires emergency")
	case len(input.ID) > maxRolloverIDLength || ledger.ValidateReason(input.ID) != nil:
		return httpapi.Errorf(http.StatusBadRequest, "id must be at most %d bytes of UTF-8 without control characters", maxRolloverIDLength)
	}
	return ca.CheckJustification(input.Justification)
}

func (m *member) handleRolloverRequest(request *http.Request, input api.RolloverRequest) (*api.Rollover, error) {
	if err := checkRolloverRequest(input); err != nil {
		return nil, err
	}
	if !input.Emergency {
		m.waitForRecovery(request.Context())
	}
	hasPosition := input.Position != nil && *input.Position != 0
	input.Position = new(m.resolveBasis(input.Position))
	if err := m.recommissionRouter(request, input); err != nil {
		return nil, err
	}
	var id string
	err := m.submitRequest(request, func(actor string, now time.Time) (err error) {
		id, err = m.queueRollover(input, hasPosition, actor, now)
		return err
	}, func() bool { return m.isRolloverRecorded(id) })
	if err != nil {
		return nil, err
	}
	return m.waitForRollover(request.Context(), id, "", 0, 0)
}

// queueRollover returns the ID of the rollover that input has started, now or before.
func (m *member) queueRollover(input api.RolloverRequest, hasPosition bool, actor string, now time.Time) (string, error) {
	existing := m.searchRollovers(input.ID, !input.Emergency)
	if existing != nil && existing.Router != input.Router {
		return "", httpapi.Errorf(http.StatusConflict, "id %q belongs to a rollover of router %q", input.ID, existing.Router)
	} else if existing != nil {
		return existing.ID, nil
	}
	router, err := m.findRouter(input.Router)
	if err != nil {
		return "", err
	}
	if err := router.machine.CheckBasis(m.ledger, *input.Position); err != nil && !input.Quarantine {
		return "", httpapi.Errorf(http.StatusPreconditionFailed, "%w", err)
	}
	// The ledger has the ID of every emergency.
	isRepeatable := input.ID != "" && !input.Emergency
	if isRepeatable && (router.machine.HasRememberedRequest(input.ID) || m.lacksRolloverSince(router, input.Router, *input.Position)) {
		return "", httpapi.Errorf(http.StatusPreconditionFailed, "router %q has had a rollover since this request was made, "+
			"which may be that with id %q: this CA does not have its history; only a new request starts another", input.Router, input.ID)
	}
	if !input.Emergency && m.countUnfinishedRollovers() >= maxNetworkRolloverCount {
		return "", httpapi.Errorf(http.StatusConflict, "the network already has %d unfinished rollovers", maxNetworkRolloverCount)
	}
	id, err := router.machine.RequestRollover(input, actor, now)
	if err != nil {
		return "", httpapi.Errorf(http.StatusConflict, "router %q: %v", input.Router, err)
	}
	if isRepeatable && !hasPosition {
		router.machine.RememberRequest(id)
	}
	return id, nil
}

// lacksRolloverSince reports whether the ledger has an activation after position whose rollover this host does not know.
// After a takeover it knows only the latest rollovers, which the member record has.
func (m *member) lacksRolloverSince(router *managedRouter, routerName string, position uint64) bool {
	if position == 0 { // The CA that stated it had not read the ledger yet.
		return false
	}
	return slices.ContainsFunc(m.ledger.GetRouter(m.ledger.Member, routerName).ListActivationsAfter(position), func(ski model.SKI) bool {
		hasNewSKI := func(r *rollover.Rollover) bool { return r.NewSKI == ski }
		return !slices.ContainsFunc(router.machine.Rollovers, hasNewSKI) && !m.getHistory().HasRolloverTo(ski)
	})
}

// isRolloverRecorded reports whether the ledger has the emergency, or the end of the quarantine, that a rollover stands for.
// The request for an emergency and its quarantine are appended together.
func (m *member) isRolloverRecorded(id string) bool {
	r := m.findRollover(id)
	if r == nil || r.Emergency && !m.ledger.HasRequest(ledger.KindEmergencyRequested, id) {
		return r == nil
	}
	return r.Quarantine || r.Phase != api.PhaseQueued || !m.ledger.GetRouter(m.ledger.Member, r.Router).Quarantine.IsSet()
}

func (m *member) handleKeyRevocation(request *http.Request, input api.KeyRevocation) (api.Key, error) {
	if err := ca.CheckJustification(input.Justification); err != nil {
		return api.Key{}, err
	}
	input.Justification = input.ResolveAge(time.Now())
	certified, _ := m.Ledger.GetView().GetKey(m.Settings.ASN, input.SKI)
	if input.ASN != 0 && input.ASN != certified.ASN && !m.GetIssuer().Certificate.Resources.ContainsASN(input.ASN) {
		return api.Key{}, httpapi.Errorf(http.StatusForbidden, "the CA of AS%d cannot revoke a key of AS%d", m.Settings.ASN, input.ASN)
	}
	var router *managedRouter
	var key *rollover.Key
	var wasRevoked bool
	err := m.submitRequest(request, func(actor string, now time.Time) error {
		router, key = m.findKey(input.SKI)
		_, isRecorded := m.ledger.GetKey(m.ledger.Member, input.SKI)
		switch {
		case key != nil:
			wasRevoked = key.State == api.KeyRevoked
			router.machine.RequestRevocation(key, rollover.Cause{Actor: actor, Emergency: true, Justification: input.Justification}, now)
		case !m.recovered:
			return httpapi.Errorf(http.StatusServiceUnavailable,
				"key %s is unknown and the repository is unreachable; nothing was revoked", input.SKI)
		case !isRecorded:
			return httpapi.Errorf(http.StatusNotFound, "AS%d has no key %s", m.Settings.ASN, input.SKI)
		}
		return nil
	}, nil)
	if err != nil && wasRevoked { // The CA retries only the entry of a revocation that the ledger lacks.
		return api.Key{}, fmt.Errorf("%w; key %s has an earlier revocation, so repeat the request to record its cause", err, input.SKI)
	} else if err != nil {
		return api.Key{}, err
	}
	// This also makes a key that a scheduled rollover has revoked a compromised one.
	entry := ledger.Entry{
		Kind: ledger.KindKeyRevoked, Cause: ledger.CauseEmergency, Member: m.Settings.ASN, SKI: input.SKI,
		Actor: httpapi.GetCaller(request).String(), Reason: input.Reason, SuspectedAt: input.SuspectedAt,
	}
	if recorded, _ := m.Ledger.GetView().GetKey(entry.Member, entry.SKI); recorded.Cause != ledger.CauseEmergency ||
		!input.SuspectedAt.IsZero() {
		err = m.log.commitRequest(request.Context(), authority.Event{Entry: entry})
	}
	if err != nil || key == nil {
		recorded, _ := m.Ledger.GetView().GetKey(entry.Member, entry.SKI)
		return ca.DescribeRevokedKey(recorded), err
	}
	return m.waitForKey(request.Context(), router, key)
}

// waitForKey returns key once the repository has acknowledged its certificate or its revocation.
func (m *member) waitForKey(ctx context.Context, router *managedRouter, key *rollover.Key) (api.Key, error) {
	isAcknowledged := m.waitUntil(ctx, ca.AcknowledgementTimeout, key.IsAcknowledged)
	result := readLocked(m, func() api.Key { return router.machine.DescribeKey(key) })
	if !isAcknowledged {
		return result, httpapi.Errorf(http.StatusGatewayTimeout,
			"key %s is still %s: the repository has not acknowledged that yet; the CA keeps retrying", result.SKI, result.State)
	}
	return result, nil
}

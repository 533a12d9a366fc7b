package member

import (
	"context"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// recordTimeout bounds the wait until the repository has stored a request.
	recordTimeout       = 10 * time.Second
	maxRolloverIDLength = 128
)

var errQuarantineWithoutEmergency = httpapi.Errorf(http.StatusBadRequest, "quarantine requires emergency")

func (m *member) registerHandlers() {
	mux, allowWrite := m.Daemon.Mux, httpapi.AllowSameNetwork(identity.RoleOperator)
	httpapi.HandleJSON(mux, "POST "+api.PathRollovers, allowWrite, m.handleRolloverRequest)
	httpapi.HandleJSON(mux, "POST "+api.PathRolloverDryRun, allowWrite, m.handleDryRun)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyRevoke, allowWrite, m.handleKeyRevocation)
	httpapi.HandleJSON(mux, "POST "+api.PathFreeze, allowWrite, m.handleFreeze)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyEnrol, allowWrite, m.handleKeyEnrolment)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyConfirm, allowWrite, m.handleSwitchConfirmation)
	httpapi.HandleQuery(mux, "GET "+api.PathKeyHistory, httpapi.AllowRead, requireLease(m, m.handleHistoryQuery))
	httpapi.HandleQuery(mux, "GET "+api.PathRollovers+"/{id}", httpapi.AllowRead, m.handleRolloverQuery)
	httpapi.HandleQuery(mux, "GET "+api.PathRollovers, httpapi.AllowRead, func(*http.Request) ([]api.RolloverStatus, error) {
		return readLocked(m, m.listStatuses), nil
	})
	httpapi.HandleQuery(mux, "GET "+api.PathKeys, httpapi.AllowRead, requireLease(m, func(*http.Request) ([]api.Key, error) {
		return readLocked(m, m.listKeys), nil
	}))
	httpapi.HandleQuery(mux, "GET "+api.PathFreeze, httpapi.AllowRead, func(*http.Request) (api.Freeze, error) {
		return api.Freeze{Frozen: readLocked(m, m.isFrozen)}, nil
	})
	httpapi.HandleQuery(mux, "GET "+api.PathHistory, httpapi.AllowRead, func(*http.Request) ([]api.KeyEvent, error) {
		return m.events.readEvents()
	})
}

// requireLease refuses a query unless this process holds the lease, since a successor may have revoked any key.
func requireLease[T any](m *member, handle func(*http.Request) (T, error)) func(*http.Request) (T, error) {
	return func(request *http.Request) (result T, err error) {
		if request.URL.Query().Has(api.QueryUnconfirmed) {
			return handle(request)
		}
		if err := m.Lease.Confirm(request.Context()); err != nil {
			return result, httpapi.Errorf(http.StatusServiceUnavailable, "%v", err)
		}
		if !m.waitUntil(request.Context(), recordTimeout/2, func() bool { return m.recovered }) {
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
		holds, committed := condition(), m.committed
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

// submitRequest runs an operator's request on the event loop. It succeeds only once the disk and the
// repository have its effect. apply does not run after submitRequest has returned.
func (m *member) submitRequest(request *http.Request, apply func(actor string, now time.Time) error) error {
	ctx, actor, deadline := request.Context(), httpapi.GetCaller(request).String(), time.Now().Add(recordTimeout)
	// A request that precedes the read-back cannot lift a quarantine, or name a key that the disk lacks.
	m.waitUntil(ctx, recordTimeout/2, func() bool { return m.recovered })
	var refusal error
	err := m.submitInput(ctx, func(now time.Time) {
		if ctx.Err() == nil {
			refusal = apply(actor, now)
		}
	})
	recordCount := readLocked(m, func() int { return m.recordCount })
	switch clockError := m.Publisher.CheckClock(); {
	case refusal != nil:
		return refusal
	case clockError != nil:
		return httpapi.Errorf(http.StatusPreconditionFailed, "no key is published or revoked until the clock is right; the request then takes effect: %v", clockError)
	case ctx.Err() == nil && err != nil:
		return httpapi.Errorf(http.StatusInsufficientStorage, "the request is being carried out, but a restart may lose it: %v", err)
	case ctx.Err() == nil && m.waitUntil(ctx, time.Until(deadline), func() bool { return m.acknowledgedRecordCount >= max(recordCount, 1) }):
		return nil
	case ctx.Err() != nil:
		return httpapi.Errorf(http.StatusServiceUnavailable, "the CA is stopping or has lost its lease, so the request may have no effect")
	}
	return httpapi.Errorf(http.StatusGatewayTimeout,
		"the request is not durable yet: the repository has not acknowledged it; the CA keeps retrying, but would lose it with its disk or its lease")
}

func (m *member) handleRolloverRequest(request *http.Request, input api.RolloverRequest) (*api.Rollover, error) {
	if !input.Emergency && input.Quarantine {
		return nil, errQuarantineWithoutEmergency
	}
	if len(input.ID) > maxRolloverIDLength {
		return nil, httpapi.Errorf(http.StatusBadRequest, "id has %d bytes; the limit is %d", len(input.ID), maxRolloverIDLength)
	}
	var id string
	err := m.submitRequest(request, func(actor string, now time.Time) (err error) {
		router, err := m.findRouter(input.Router)
		if err != nil {
			return err
		}
		if existing := m.findRollover(input.ID); existing != nil && existing.Router != input.Router {
			return httpapi.Errorf(http.StatusConflict, "id %q belongs to a rollover of router %q", input.ID, existing.Router)
		}
		if !input.Emergency && m.findRollover(input.ID) == nil && m.countUnfinishedRollovers() >= maxNetworkRolloverCount {
			return httpapi.Errorf(http.StatusConflict, "the network already has %d unfinished rollovers", maxNetworkRolloverCount)
		}
		if id, err = router.machine.RequestRollover(input, actor, now); err != nil {
			return httpapi.Errorf(http.StatusConflict, "router %q: %v", input.Router, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return m.waitForRollover(request.Context(), id, "", 0, 0)
}

func (m *member) handleKeyRevocation(request *http.Request, input model.KeyID) (api.Key, error) {
	var router *managedRouter
	var key *rollover.Key
	err := m.submitRequest(request, func(actor string, now time.Time) error {
		if input.ASN != 0 && !m.GetIssuer().Certificate.Resources.ContainsASN(input.ASN) {
			return httpapi.Errorf(http.StatusForbidden, "the CA of AS%d cannot revoke a key of AS%d", m.loaded.ASN, input.ASN)
		}
		if router, key = m.findKey(input.SKI); key == nil && !m.recovered {
			return httpapi.Errorf(http.StatusServiceUnavailable, "key %s is unknown and the repository is unreachable; nothing was revoked", input.SKI)
		} else if key == nil {
			return httpapi.Errorf(http.StatusNotFound, "AS%d has no key %s", m.loaded.ASN, input.SKI)
		}
		router.machine.RevokeKey(key, rollover.Cause{Actor: actor, Emergency: true}, now)
		return nil
	})
	if err != nil {
		return api.Key{}, err
	}
	return m.waitForKey(request.Context(), router, key)
}

// waitForKey returns key once the repository has acknowledged its certificate or its revocation.
func (m *member) waitForKey(ctx context.Context, router *managedRouter, key *rollover.Key) (api.Key, error) {
	isAcknowledged := m.waitUntil(ctx, ca.AcknowledgementTimeout, key.IsAcknowledged)
	result := readLocked(m, func() api.Key { return router.machine.DescribeKey(key) })
	if !isAcknowledged {
		return result, httpapi.Errorf(http.StatusGatewayTimeout, "key %s is still %s: the repository has not acknowledged that yet; the CA keeps retrying", result.SKI, result.State)
	}
	return result, nil
}

func (m *member) handleFreeze(request *http.Request, input api.Freeze) (api.Freeze, error) {
	return input, m.submitRequest(request, func(actor string, now time.Time) error {
		if m.loaded.Freeze && !input.Frozen {
			return httpapi.Errorf(http.StatusConflict, "the configuration file sets freeze = true; change it and reload")
		}
		m.freeze = freezeState{input.Frozen, now}
		m.Daemon.Logger.Info("schedule freeze changed", "frozen", input.Frozen, "actor", actor)
		return nil
	})
}

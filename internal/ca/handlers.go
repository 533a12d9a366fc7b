package ca

import (
	"context"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// acknowledgementTimeout bounds a request's wait for the repository, and the wait of a long-poll.
	acknowledgementTimeout = 25 * time.Second
	maxRolloverIDLength    = 128
)

func (m *member) registerHandlers() {
	mux, allowWrite := m.daemon.Mux, httpapi.AllowSameNetwork(identity.RoleOperator)
	httpapi.HandleJSON(mux, "POST "+api.PathRollovers, allowWrite, m.handleRolloverRequest)
	httpapi.HandleJSON(mux, "POST "+api.PathKeyRevoke, allowWrite, m.handleKeyRevocation)
	httpapi.HandleJSON(mux, "POST "+api.PathFreeze, allowWrite, m.handleFreeze)
	httpapi.HandleQuery(mux, "GET "+api.PathRollovers+"/{id}", httpapi.AllowRead, m.handleRolloverQuery)
	httpapi.HandleQuery(mux, "GET "+api.PathRollovers, httpapi.AllowRead, func(*http.Request) ([]api.RolloverStatus, error) {
		return readLocked(m, m.listStatuses), nil
	})
	httpapi.HandleQuery(mux, "GET "+api.PathKeys, httpapi.AllowRead, func(*http.Request) ([]api.Key, error) {
		return readLocked(m, m.listKeys), nil
	})
	httpapi.HandleQuery(mux, "GET "+api.PathFreeze, httpapi.AllowRead, func(*http.Request) (api.Freeze, error) {
		return api.Freeze{Frozen: readLocked(m, m.isFrozen)}, nil
	})
	httpapi.HandleQuery(mux, "GET "+api.PathHistory, httpapi.AllowRead, func(*http.Request) ([]api.KeyEvent, error) {
		return m.events.readEvents()
	})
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

// submitRequest runs an operator's request on the event loop. It succeeds only if the effect is durable.
func (m *member) submitRequest(request *http.Request, apply func(actor string, now time.Time) error) error {
	ctx, actor := request.Context(), httpapi.GetCaller(request).String()
	var refusal error
	err := m.submitInput(ctx, func(now time.Time) { refusal = apply(actor, now) })
	switch {
	case ctx.Err() != nil:
		return httpapi.Errorf(http.StatusServiceUnavailable, "the CA is stopping")
	case refusal == nil && err != nil:
		return httpapi.Errorf(http.StatusInsufficientStorage, "the request is being carried out, but a restart may lose it: %v", err)
	}
	return refusal
}

func (m *member) handleRolloverRequest(request *http.Request, input api.RolloverRequest) (*api.Rollover, error) {
	if !input.Emergency && input.Quarantine {
		return nil, httpapi.Errorf(http.StatusBadRequest, "quarantine requires emergency")
	}
	if len(input.ID) > maxRolloverIDLength {
		return nil, httpapi.Errorf(http.StatusBadRequest, "id has %d bytes; the limit is %d", len(input.ID), maxRolloverIDLength)
	}
	var id string
	err := m.submitRequest(request, func(actor string, now time.Time) (err error) {
		router := m.routers[input.Router]
		if router == nil {
			return httpapi.Errorf(http.StatusNotFound, "AS%d has no signing router %.128q", m.loaded.ASN, input.Router)
		}
		if existing := m.findRollover(input.ID); existing != nil && existing.Router != input.Router {
			return httpapi.Errorf(http.StatusConflict, "id %q belongs to a rollover of router %q", input.ID, existing.Router)
		}
		if id, err = router.machine.RequestRollover(input, actor, now); err != nil {
			return httpapi.Errorf(http.StatusConflict, "router %q: %v", input.Router, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return m.waitForRollover(request.Context(), id, "", 0)
}

// handleRolloverQuery returns one rollover. With ?phase=P it first waits for the phase to differ from P.
func (m *member) handleRolloverQuery(request *http.Request) (*api.Rollover, error) {
	return m.waitForRollover(request.Context(), request.PathValue("id"), request.URL.Query().Get("phase"), time.Second)
}

func (m *member) waitForRollover(ctx context.Context, id, knownPhase string, timeout time.Duration) (found *api.Rollover, err error) {
	m.waitUntil(ctx, timeout, func() bool {
		found = m.findRollover(id)
		return found == nil || found.Phase != knownPhase
	})
	if found == nil {
		return nil, httpapi.Errorf(http.StatusNotFound, "no recent rollover has the id %.128q", id)
	}
	return found, nil
}

func (m *member) findRollover(id string) *api.Rollover {
	now := time.Now()
	for _, router := range m.routers {
		if found := router.machine.GetRollover(id, now); found != nil {
			return found
		}
	}
	return nil
}

func (m *member) handleKeyRevocation(request *http.Request, input model.KeyID) (api.Key, error) {
	// A CA without its disk knows its keys only after the read-back.
	if !m.waitUntil(request.Context(), acknowledgementTimeout, func() bool {
		_, key := m.findKey(input.SKI)
		return m.recovered || key != nil
	}) {
		return api.Key{}, httpapi.Errorf(http.StatusServiceUnavailable, "key %s is unknown and the repository is unreachable; nothing was revoked", input.SKI)
	}
	var router *managedRouter
	var key *rollover.Key
	err := m.submitRequest(request, func(actor string, now time.Time) error {
		if input.ASN != 0 && input.ASN != m.loaded.ASN {
			return httpapi.Errorf(http.StatusForbidden, "the CA of AS%d cannot revoke a key of AS%d", m.loaded.ASN, input.ASN)
		}
		if router, key = m.findKey(input.SKI); key == nil {
			return httpapi.Errorf(http.StatusNotFound, "AS%d has no key %s", m.loaded.ASN, input.SKI)
		}
		router.machine.RevokeKey(key, rollover.Cause{Actor: actor, Emergency: true}, now)
		return nil
	})
	if err != nil {
		return api.Key{}, err
	}
	if !m.waitUntil(request.Context(), acknowledgementTimeout, key.IsAcknowledged) {
		return api.Key{}, httpapi.Errorf(http.StatusGatewayTimeout, "the repository has not acknowledged the revocation of %s yet; the CA keeps retrying", input.SKI)
	}
	return readLocked(m, func() api.Key { return m.describeKey(router, key) }), nil
}

func (m *member) findKey(ski model.SKI) (*managedRouter, *rollover.Key) {
	for _, router := range m.routers {
		if key := router.machine.FindKey(ski); key != nil {
			return router, key
		}
	}
	return nil, nil
}

func (m *member) handleFreeze(request *http.Request, input api.Freeze) (api.Freeze, error) {
	return input, m.submitRequest(request, func(actor string, _ time.Time) error {
		if m.loaded.Freeze && !input.Frozen {
			return httpapi.Errorf(http.StatusConflict, "the configuration file sets freeze = true; change it and reload")
		}
		m.frozen = input.Frozen
		m.daemon.Logger.Info("schedule freeze changed", "frozen", input.Frozen, "actor", actor)
		return nil
	})
}

func (m *member) listStatuses() []api.RolloverStatus {
	statuses, now := []api.RolloverStatus{}, time.Now()
	for _, router := range m.listRouters() {
		status := router.machine.GetStatus(now)
		status.RouterError = router.lastError
		statuses = append(statuses, status)
	}
	return statuses
}

func (m *member) listKeys() []api.Key {
	keys := []api.Key{}
	for _, router := range m.listRouters() {
		for _, key := range router.machine.Keys {
			keys = append(keys, m.describeKey(router, key))
		}
	}
	return keys
}

func (m *member) describeKey(router *managedRouter, key *rollover.Key) api.Key {
	return api.Key{
		KeyID: model.KeyID{ASN: m.loaded.ASN, SKI: key.SKI}, Router: router.name,
		State: key.State, ActivatedAt: key.ActivatedAt, ExpiresAt: key.ExpiresAt,
	}
}

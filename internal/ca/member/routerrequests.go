package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (m *member) registerRouterRequests() {
	allowWrite := httpapi.AllowSameNetwork(identity.RoleOperator)
	httpapi.HandleJSON(m.Daemon.Mux, "POST "+api.PathRouterEnrol, allowWrite, m.handleRouterEnrolment)
	httpapi.HandleJSON(m.Daemon.Mux, "POST "+api.PathRouterDecommission, allowWrite, m.handleRouterDecommission)
}

func (m *member) newAuthor(request *http.Request) memberlog.Author {
	return memberlog.Author{Member: m.Settings.ASN, Actor: httpapi.GetCaller(request).String(), Now: time.Now}
}

// readLatestState returns a state with every change that was acknowledged before the call, also by a successor of this CA.
// A refusal commits nothing, so no conflict would show that it came from an outdated state.
func (m *member) readLatestState(ctx context.Context) (state memberlog.State, _ error) {
	if !m.waitForRecovery(ctx) || m.log.synchronizeState(ctx) != nil {
		return state, httpapi.Errorf(http.StatusServiceUnavailable, "this CA has not reached the repository; nothing was changed")
	}
	state, _ = m.log.getState()
	return state, nil
}

// commitPlan commits the events that plan derives from the latest state, and returns once the event loop has applied them.
// plan may run several times. An error of it that has an HTTP status is returned unchanged.
func (m *member) commitPlan(ctx context.Context, plan func(memberlog.State) ([]authority.Event, error)) error {
	if _, err := m.readLatestState(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ca.RecordTimeout)
	defer cancel()
	var planErr error
	_, err := m.log.Commit(ctx, func(view logclient.View[memberlog.State]) (change logclient.Change[memberlog.State], _ error) {
		state, _ := m.log.getState()
		if view.Revision > 0 {
			state = view.State
		}
		if change.Events, planErr = plan(state); view.Revision == 0 {
			m.log.addSeed(&change)
		}
		return change, planErr
	})
	switch {
	case planErr != nil:
		return planErr
	case errors.Is(err, publication.ErrNoLogs):
		return httpapi.Errorf(http.StatusPreconditionFailed, "this request needs every replica to be upgraded; nothing was changed")
	case err == nil:
		err = m.Ledger.Synchronize(ctx)
	}
	if err == nil {
		err = m.submitInput(ctx, func(time.Time) {})
	}
	return ca.ExplainCommitError(err)
}

// normalizeRouterASN returns the memberlog.Router.ASN for asn, which the member must hold.
func (m *member) normalizeRouterASN(asn uint32) (uint32, error) {
	if asn == 0 || asn == m.Settings.ASN {
		return 0, nil
	} else if !m.GetIssuer().Certificate.Resources.ContainsASN(asn) {
		return 0, httpapi.Errorf(http.StatusBadRequest, "AS%d is outside the resources of AS%d", asn, m.Settings.ASN)
	}
	return asn, nil
}

// planEnrolment returns the events that enrol router by a request.
func planEnrolment(author memberlog.Author, state memberlog.State, router memberlog.Router) ([]authority.Event, error) {
	if !state.Routers.HasRouter(router.Name) && len(state.Routers) >= report.MaxRoutersPerNetwork {
		return nil, httpapi.Errorf(http.StatusPreconditionFailed, "AS%d has the maximum of %d routers", author.Member, len(state.Routers))
	}
	router.IsRequested = true
	return author.EnrolRouter(router), nil
}

func (m *member) handleRouterEnrolment(request *http.Request, input api.RouterEnrolment) (result struct{}, err error) {
	settings := ca.RouterConfig{Name: input.Name, Address: input.Address, DialsCA: input.DialsCA, External: input.External}
	if err := settings.Validate(); err != nil {
		return result, httpapi.Errorf(http.StatusBadRequest, "router %.128q: %w", input.Name, err)
	}
	if input.Address != "" && m.IsHosted() { // A member must not direct connections from the federation's network.
		return result, httpapi.Errorf(http.StatusBadRequest, "a hosted CA takes no router's address: let the router dial it")
	}
	router := memberlog.Router{Name: input.Name, Address: input.Address, StandardRTR: input.StandardRTR, External: input.External}
	if router.ASN, err = m.normalizeRouterASN(input.ASN); err != nil {
		return result, err
	}
	m.waitForRecovery(request.Context())
	events, err := planEnrolment(m.newAuthor(request), m.log.predictState(), router)
	if err != nil {
		return result, err
	}
	httpapi.DescribeWrite(request, "router", input.Name)
	events[0].Basis = m.resolveBasis(input.Position)
	if err := m.log.commitRequest(request.Context(), events...); err != nil {
		return result, err
	}
	return result, m.submitInput(request.Context(), func(time.Time) {})
}

func (m *member) handleRouterDecommission(request *http.Request, input api.RouterEnrolment) (struct{}, error) {
	httpapi.DescribeWrite(request, "router", fmt.Sprintf("%.128s", input.Name))
	return struct{}{}, m.commitPlan(request.Context(), func(state memberlog.State) ([]authority.Event, error) {
		if !state.Routers.HasRouter(input.Name) {
			return nil, httpapi.Errorf(http.StatusNotFound, "AS%d has no enrolled router named %.128q", m.Settings.ASN, input.Name)
		}
		return []authority.Event{m.newAuthor(request).RemoveRouter(input.Name)}, nil
	})
}

package member

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// alarmASPAsNotCovered (warning) means that the member's certificate lacks the AS number of an ASPA. Action: Run `aspa withdraw --customer
// ASN`.
const alarmASPAsNotCovered = "aspas_not_covered"

// updateASPAAlarm requires the mutex.
func (m *member) updateASPAAlarm() {
	var uncovered []string
	for _, item := range m.state.ASPAs {
		if !m.GetIssuer().Certificate.Resources.ContainsASN(item.Customer) {
			uncovered = append(uncovered, fmt.Sprint("AS", item.Customer))
		}
	}
	m.SetListAlarm(alarmASPAsNotCovered, "these ASPAs are not published, because the CA's certificate lacks their AS numbers", uncovered)
}

func (m *member) registerASPAHandlers() {
	httpapi.HandleQuery(m.Daemon.Mux, "GET "+api.PathASPAs, httpapi.AllowRead, requireLease(m, func(*http.Request) ([]api.ASPA, error) {
		state, _ := m.log.getState()
		described := []api.ASPA{}
		for _, item := range state.ASPAs {
			described = append(described,
				api.ASPA{Customer: item.Customer, Providers: item.Providers, Published: m.Publisher.IsASPAPublished(item.Record)})
		}
		return described, nil
	}))
	httpapi.HandleJSON(m.Daemon.Mux, "POST "+api.PathASPAs, httpapi.AllowSameNetwork(identity.RoleOperator), m.handleASPAChange)
}

// handleASPAChange returns once the repository has published the change.
func (m *member) handleASPAChange(request *http.Request, input api.ASPAChange) (result api.ASPAResult, err error) {
	ctx := request.Context()
	state, err := m.readLatestState(ctx)
	if err != nil {
		return result, err
	}
	previous := state.ASPAs.GetRecord(cmp.Or(input.Customer, m.Settings.ASN))
	next, err := applyASPAChange(previous, input)
	if err == nil && len(next.Providers) > 0 && !m.GetIssuer().Certificate.Resources.ContainsASN(next.Customer) {
		err = fmt.Errorf("the federation has not certified AS%d for this member", next.Customer)
	}
	if err != nil {
		return result, httpapi.Errorf(http.StatusBadRequest, "%w; nothing was changed", err)
	}
	result = m.log.assessASPAChange(ctx, state, next, input.Sessions)
	if input.DryRun || len(result.Risks) > 0 && !input.Force {
		return result, nil
	}
	event := memberlog.Author{Member: m.Settings.ASN, Actor: httpapi.GetCaller(request).String()}.ChangeASPA(next)
	err = m.commitPlan(ctx, func(latest memberlog.State) ([]authority.Event, error) {
		// Even an equal record is committed, so that it supersedes an earlier change that a recovery has lost and a holder returns.
		if current := latest.ASPAs.GetRecord(next.Customer); !current.Equal(next) && !current.Equal(previous) { // The assessment is outdated.
			return nil, httpapi.Errorf(http.StatusPreconditionFailed, "the ASPA of AS%d has changed meanwhile; repeat the command", next.Customer)
		}
		return []authority.Event{event}, nil
	})
	if err != nil {
		return result, err
	}
	m.Daemon.Logger.Info("ASPA changed", "customer", next.Customer, "provider_count", len(next.Providers), "risks", result.Risks,
		"actor", event.Actor)
	result.Applied, result.Published = true, len(next.Providers) > 0
	if !m.waitUntil(ctx, ca.AcknowledgementTimeout, func() bool {
		return result.Published && m.Publisher.IsASPAPublished(next) || !result.Published && !m.Publisher.IsASPAPublished(previous)
	}) {
		return result, httpapi.Errorf(http.StatusGatewayTimeout, "the change is durable but not published yet; the CA keeps retrying")
	}
	return result, nil
}

func applyASPAChange(previous aspa.Record, input api.ASPAChange) (aspa.Record, error) {
	listed := aspa.NewRecord(previous.Customer, input.Providers)
	if input.Operation == api.ASPAWithdraw {
		return aspa.Record{Customer: previous.Customer}, nil
	} else if err := listed.Validate(); err != nil {
		return listed, err
	}
	switch input.Operation {
	case api.ASPASet:
		return listed, nil
	case api.ASPAAdd:
		next := previous.AddProviders(listed.Providers)
		return next, next.Validate()
	case api.ASPARemove:
		if absent := listed.RemoveProviders(previous.Providers).Providers; len(absent) > 0 {
			return listed, fmt.Errorf("AS%d is not a listed provider of AS%d", absent[0], listed.Customer)
		} else if slices.Equal(previous.Providers, listed.Providers) {
			return listed, fmt.Errorf("AS%d would have no provider left: use 'aspa set 0' to state that, or 'aspa withdraw'", listed.Customer)
		}
		return previous.RemoveProviders(listed.Providers), nil
	}
	return listed, fmt.Errorf("operation %.32q is invalid: expected set, add, remove or withdraw", input.Operation)
}

package memberlog

import (
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// PlanReplay implements authority.ReplayPlanner. A decommissioning also revokes the router's earlier tokens, in either branch, and
// `ca apply-config` also decides against every item that its file lacks.
func (f Fold) PlanReplay(state State, versions authority.Versions, lost []authority.Event) (events []authority.Event) {
	for _, event := range lost {
		selected := versions.SelectLater(f, event)
		if len(selected) > 0 && event.Actor == ActorConfiguration && event.Version < versions.GetVersion(authority.AllQueuedSubject) {
			selected = selectWithdrawals(selected[0])
		}
		events = append(events, selected...)
		for _, token := range listVoidTokens(state, versions, event, len(selected) == 0) {
			events = append(events, Author{Member: event.Member, Actor: event.Actor}.RevokeToken(token.Digest))
		}
	}
	return events
}

// ListSupersededSubjects implements authority.ReplayPlanner. It lists what files have added to lost, and their change of the freeze,
// if that precedes the last `ca apply-config` and lost has not seen that command.
func (Fold) ListSupersededSubjects(versions authority.Versions, lost State, lostVersions authority.Versions) (subjects []string) {
	appliedVersion := versions.GetVersion(authority.AllQueuedSubject)
	if !versions.HasDecision(authority.AllQueuedSubject) ||
		lostVersions.HasDecision(authority.AllQueuedSubject) && lostVersions.GetVersion(authority.AllQueuedSubject) >= appliedVersion {
		return nil
	}
	for _, payload := range lost.ROAs.RemovePayloads(lost.RequestedROAs) {
		subjects = append(subjects, payload.getSubject())
	}
	for _, router := range lost.Routers {
		if !router.IsRequested {
			subjects = append(subjects, routerSubjectPrefix+router.Name)
		}
	}
	for _, item := range lost.ASPAs {
		if !item.IsRequested {
			subjects = append(subjects, formatASPASubject(item.Customer))
		}
	}
	if lost.Freeze == FreezeConfigured || !lost.IsFrozen() && lostVersions.GetActor(freezeSubject) == ActorConfiguration {
		subjects = append(subjects, freezeSubject)
	}
	return slices.DeleteFunc(subjects, func(subject string) bool { return lostVersions.GetVersion(subject) >= appliedVersion })
}

// selectWithdrawals returns the part of a file's event that neither adds an item nor changes the freeze.
func selectWithdrawals(event authority.Event) []authority.Event {
	switch event.Kind {
	case KindRouterEnrolled, ledger.KindRecommissioned, ledger.KindFrozen, ledger.KindUnfrozen:
		return nil
	case KindASPAChanged:
		if len(decodeData[aspa.Record](event).Providers) > 0 {
			return nil
		}
	case KindROAsChanged:
		removed := decodeData[roaChange](event).Removed
		if len(removed) == 0 {
			return nil
		}
		event.Data = newEvent(event.Entry, roaChange{Removed: removed}).Data
	}
	return []authority.Event{event}
}

// listVoidTokens returns the tokens that precede a decommissioning of their router, if lost is either of the two and state has the other.
func listVoidTokens(state State, versions authority.Versions, lost authority.Event, isSkipped bool) (tokens []JoinToken) {
	switch {
	case lost.Kind == kindTokenIssued:
		token := decodeData[JoinToken](lost)
		// An enrolment that began after the token may have followed a decommissioning.
		router, isEnrolled := state.Routers.FindRouter(token.Name)
		if token.Role == identity.RoleRouter && versions.GetVersion(routerSubjectPrefix+token.Name) > authority.NewVersion(token.CreatedAt) &&
			(!isEnrolled || router.EnrolledAt.After(token.CreatedAt)) {
			return []JoinToken{token}
		}
	case lost.Kind == ledger.KindDecommissioned && isSkipped:
		for _, token := range state.JoinTokens {
			if token.isForRouter(lost.Router) && !token.IsRevoked && authority.NewVersion(token.CreatedAt) <= lost.Version {
				tokens = append(tokens, token)
			}
		}
	}
	return tokens
}

package memberlog

import (
	"encoding/json"
	"errors"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// Fold implements authority.Fold.
type Fold struct{}

// ApplyCommit implements authority.Fold.
func (Fold) ApplyCommit(state State, commit *authority.Commit) State {
	return state.ApplyEvents(commit.Events)
}

// ApplyEvents returns the state after events.
func (s State) ApplyEvents(events []authority.Event) State {
	for _, event := range events {
		switch event.Kind {
		case KindRouterEnrolled:
			if router := decodeData[Router](event); router.Name != "" {
				s.Routers = s.Routers.storeRouter(router)
			}
		case ledger.KindDecommissioned:
			s.Routers = s.Routers.removeRouter(event.Router)
			s.JoinTokens = s.JoinTokens.revokeRouterTokens(event.Router)
		case KindROAsChanged:
			change := decodeData[roaChange](event)
			s.ROAs = s.ROAs.RemovePayloads(change.Removed).AddPayloads(change.Added)
			if s.RequestedROAs = s.RequestedROAs.RemovePayloads(change.Removed); change.IsRequested {
				s.RequestedROAs = s.RequestedROAs.AddPayloads(change.Added)
			}
		case KindASPAChanged:
			s.ASPAs = s.ASPAs.applyEvent(event)
		case ledger.KindFrozen:
			if event.Actor != ActorConfiguration {
				s.Freeze = FreezeRequested
			} else if s.Freeze == FreezeNone {
				s.Freeze = FreezeConfigured
			}
		case ledger.KindUnfrozen:
			s.Freeze = FreezeNone
		case KindTLSCertificateRecorded:
			s.TLSCertificates = applyTLSCertificate(s.TLSCertificates, event)
		case kindTokenIssued, kindTokenUsed, kindTokenRevoked:
			s.JoinTokens = s.JoinTokens.applyEvent(event)
		case KindCertificateIssued, KindCertificateRevoked:
			s.Certificates = applyCertificateEvent(s.Certificates, event)
		}
	}
	return s
}

func applyCertificateEvent(certificates []Certificate, event authority.Event) []Certificate {
	switch index := slices.IndexFunc(certificates, func(certificate Certificate) bool { return certificate.SKI == event.SKI }); {
	case index < 0 && event.Kind == KindCertificateIssued:
		return append(slices.Clip(certificates), Certificate{event.Router, event.SKI, decodeData[[]byte](event)})
	case index >= 0 && event.Kind == KindCertificateRevoked:
		return slices.Concat(certificates[:index], certificates[index+1:])
	}
	return certificates
}

// EncodeState implements authority.Fold.
func (Fold) EncodeState(state State) ([]byte, error) { return json.Marshal(state) }

// DecodeState implements authority.Fold.
func (Fold) DecodeState(checkpoint []byte) (state State, err error) {
	if err := json.Unmarshal(checkpoint, &state); err != nil {
		return State{}, err
	}
	for index := 1; index < len(state.Routers); index++ {
		if state.Routers[index-1].Name >= state.Routers[index].Name {
			return State{}, errors.New("the checkpoint's routers are not in ascending order")
		}
	}
	return state, nil
}

// GetSubject implements authority.Fold. The history of keys and emergencies is final.
func (Fold) GetSubject(event authority.Event) string {
	switch event.Kind {
	case KindRouterEnrolled, ledger.KindRecommissioned, ledger.KindDecommissioned:
		return routerSubjectPrefix + event.Router
	case ledger.KindQuarantined, ledger.KindQuarantineLifted:
		return "quarantine/" + event.Router
	case ledger.KindFrozen, ledger.KindUnfrozen:
		return freezeSubject
	case kindConfigurationApplied:
		return authority.AllQueuedSubject
	case KindASPAChanged:
		return formatASPASubject(decodeData[aspa.Record](event).Customer)
	}
	return ""
}

package member

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// assessASPAChange asks the enrolled routers for their providers, unless next permits every path that state does.
// known holds the sessions of further routers.
func (h *hostLog) assessASPAChange(
	ctx context.Context, state memberlog.State, next aspa.Record, known []api.ProviderSession,
) api.ASPAResult {
	result := api.ASPAResult{ASPA: api.ASPA{Customer: next.Customer, Providers: append([]uint32{}, next.Providers...)}, Risks: []string{}}
	previous := state.ASPAs.GetRecord(next.Customer)
	isDropped := func(provider uint32) bool {
		return !next.HasProvider(provider) && (len(previous.Providers) == 0 || previous.HasProvider(provider))
	}
	if len(next.Providers) == 0 || len(previous.Providers) > 0 && !slices.ContainsFunc(previous.Providers, isDropped) {
		return result
	}
	routers := slices.DeleteFunc(slices.Clone(state.Routers), func(router memberlog.Router) bool {
		return cmp.Or(router.ASN, h.author.Member) != next.Customer
	})
	peers, failures := make([][]api.Peer, len(routers)), make([]error, len(routers))
	var calls sync.WaitGroup
	for index, router := range routers {
		if router.External {
			result.UncheckedRouters = append(result.UncheckedRouters, router.Name)
		} else {
			calls.Go(func() { peers[index], failures[index] = h.fetchPeers(ctx, router) })
		}
	}
	calls.Wait()
	for index, router := range routers {
		if failures[index] != nil {
			result.Risks = append(result.Risks, fmt.Sprintf("the providers of router %s are unknown: %v", router.Name, failures[index]))
			continue
		}
		known = slices.DeleteFunc(known, func(session api.ProviderSession) bool { return session.Router == router.Name })
		known = append(known, api.ListProviderSessions(router.Name, next.Customer, peers[index])...)
	}
	for _, session := range known {
		if session.Customer == next.Customer && isDropped(session.Provider) {
			result.Risks = append(result.Risks, describeOmittedSession(session))
		}
	}
	return result
}

func describeOmittedSession(session api.ProviderSession) string {
	rejection := fmt.Sprintf("other networks would reject the %d routes that router %s advertises to", session.AdvertisedCount, session.Router)
	if session.AmbiguousSetting != "" {
		return fmt.Sprintf("%s AS%d (peer %s, which has %s) if that network gives transit",
			rejection, session.Provider, session.Peer, session.AmbiguousSetting)
	}
	return fmt.Sprintf("%s its provider AS%d (peer %s)", rejection, session.Provider, session.Peer)
}

// fetchPeers calls the router at its address in the host's file, and then at the enrolled one.
func (h *hostLog) fetchPeers(ctx context.Context, router memberlog.Router) (peers []api.Peer, err error) {
	listed, _ := h.file.Load().Routers.FindRouter(router.Name)
	for _, address := range slices.Compact([]string{cmp.Or(getCallAddress(listed), getCallAddress(router)), getCallAddress(router)}) {
		client := newRouterClient(h.node, h.connections, ca.RouterConfig{Name: router.Name, Address: address})
		callContext, cancel := context.WithTimeout(ctx, signerCheckTimeout)
		err = client.sendRequest(callContext, http.MethodGet, api.PathPeers, nil, &peers)
		cancel()
		client.closeConnections()
		if err == nil {
			break
		}
	}
	return peers, err
}

// checkASPAEvents refuses the events of a file if they change an ASPA so that routes in use are at risk.
func (h *hostLog) checkASPAEvents(ctx context.Context, state memberlog.State, events []authority.Event) error {
	for _, next := range state.ApplyEvents(events).ASPAs {
		if risks := h.assessASPAChange(ctx, state, next.Record, nil).Risks; len(risks) > 0 {
			return httpapi.Errorf(http.StatusUnprocessableEntity, "[[aspa]] of AS%d: %.2000s; nothing was changed. List those providers, "+
				"shut their sessions down, or first run 'pathseal aspa set --force'", next.Customer, strings.Join(risks, "; "))
		}
	}
	return nil
}

package router

import (
	"net/http"
	"net/netip"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// routeSearch is a request for the usable routes whose attributes match after import, and the buffers that answer it.
type routeSearch struct {
	router     *router
	conditions *policy.Search
	within     netip.Prefix
	isBestOnly bool

	attributes policy.Attributes
	encoder    peerRouteEncoder
}

func (r *router) handleRouteSearch(writer http.ResponseWriter, request *http.Request) {
	values := request.URL.Query()
	search := &routeSearch{router: r, isBestOnly: values.Get("best") == "true"}
	var err error
	search.conditions, err = policy.NewSearch(values.Get("as_path"), values["as_path_contains"], values["community"], values.Get("path_state"))
	if err == nil && values.Has("within") {
		search.within, err = policy.ParsePrefix(values.Get("within"))
	}
	if err != nil {
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusBadRequest, "%v", err))
		return
	}
	r.streamRoutes(writer, &search.encoder, search.isListed, search.addRoutes, func() {})
}

// matchesRoute leaves the route's attributes in s.attributes if it returns true.
func (s *routeSearch) matchesRoute(tx *rib.ReadTx, route rib.Route) bool {
	if !route.State.IsUsable() || s.isBestOnly && !route.IsBest {
		return false
	}
	tx.LoadAccepted(route.Path, &s.attributes)
	return s.conditions.MatchesRoute(&s.attributes)
}

func (s *routeSearch) isListed(tx *rib.ReadTx, index rib.Index) bool {
	if isWithin(tx.GetPrefix(index), s.within) {
		for route := range tx.Routes(index) {
			if s.matchesRoute(tx, route) {
				return true
			}
		}
	}
	return false
}

func (s *routeSearch) addRoutes(tx *rib.ReadTx, index rib.Index) {
	for route := range tx.Routes(index) {
		if s.matchesRoute(tx, route) {
			row := s.encoder.prepareRow(tx.GetPrefix(index), &s.attributes)
			row.state, row.isBest, row.peer = s.router.formatRouteState(tx.GetLabel(route)), route.IsBest, route.Source.Name()
			row.HasLocalPref = true
			s.encoder.appendRow(row)
		}
	}
}

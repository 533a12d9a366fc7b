package router

import (
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

var errStopping = httpapi.Errorf(http.StatusServiceUnavailable, "the router is stopping")

func handleGet[Output any](r *router, path string, get func() Output) {
	httpapi.HandleQuery(r.daemon.Mux, "GET "+path, httpapi.AllowRead, func(*http.Request) (Output, error) { return get(), nil })
}

func (r *router) registerAPI() {
	mux := r.daemon.Mux
	operators := httpapi.AllowSameNetwork(identity.RoleOperator)
	handleGet(r, api.PathRouterStatus, r.getStatus)
	handleGet(r, api.PathRouteSummary, func() api.RouteSummary { return r.getStatus().Routes })
	handleGet(r, api.PathPeers, r.listPeers)
	handleGet(r, api.PathView, r.describeView)
	r.registerKeyAPI()
	httpapi.HandleQuery(mux, "GET "+api.PathRoutes, httpapi.AllowRead, r.handleRouteQuery)
	mux.HandleFunc("GET "+api.PathTable, httpapi.AllowRead, r.handleTableDump)
	mux.HandleFunc("GET "+api.PathTableMRT, httpapi.AllowRead, r.handleMRTExport)
	mux.HandleFunc("POST "+api.PathTableMRT, operators, r.handleMRTImport)
	mux.HandleFunc("GET "+api.PathPeerRoutes, httpapi.AllowRead, r.handlePeerRoutes)
	mux.HandleFunc("GET "+api.PathRouteSearch, httpapi.AllowRead, r.handleRouteSearch)
	httpapi.HandleJSON(mux, "POST "+api.PathPeerCommand, operators, r.handlePeerCommand)
	httpapi.HandleJSON(mux, "POST "+api.PathOriginate, operators, r.handleOriginate)
	httpapi.HandleQuery(mux, "POST "+api.PathRecordAll, operators, func(*http.Request) (struct{}, error) {
		if r.config.Transitions.File == "" {
			return struct{}{}, httpapi.Errorf(http.StatusConflict, "the configuration has no [transitions] file")
		}
		return struct{}{}, r.recordAllPrefixes()
	})
}

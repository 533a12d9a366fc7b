package repo

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/report"
)

// transferTimeout limits the transfer of one request or response body.
const transferTimeout = 5 * time.Minute

// errorHandler is an http.Handler that sends the error which it returns.
type errorHandler func(http.ResponseWriter, *http.Request) error

// ServeHTTP implements http.Handler.
func (handle errorHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := handle(writer, request); err != nil {
		httpapi.WriteError(writer, err)
	}
}

func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	if request.ContentLength > maxBytes {
		return nil, httpapi.Errorf(http.StatusRequestEntityTooLarge, "request body exceeds the limit of %d bytes", maxBytes)
	}
	if request.ContentLength != 0 {
		// net/http clears this deadline at the end of the body.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transferTimeout))
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if err != nil {
		return nil, httpapi.Errorf(http.StatusBadRequest, "read request body: %w", err)
	}
	return body, nil
}

// writeServer serves the requests that change the replicated state.
type writeServer struct {
	replica   *replica
	validator validator
	// replacementMutex makes each replacement's findRemainingQuorum follow the previous replacement.
	replacementMutex sync.Mutex
	// activeQueryCounts maps a queryKind to an *atomic.Int32.
	activeQueryCounts sync.Map
	// pushMutexes maps an ASN to a *sync.Mutex.
	pushMutexes sync.Map
	// removalBarriers maps an ASN to the removalCheck, without a serial, of the last barrier that this replica has committed.
	removalBarriers sync.Map
	// unpreparedRemovals maps an ASN to the last removalCheck that found a shared ROA.
	unpreparedRemovals          sync.Map
	renewals                    renewal.Queue
	largeQueryMutex             sync.Mutex
	acceptedCount, refusedCount atomic.Uint64
}

func registerWriteRoutes(mux *httpapi.Mux, r *replica) {
	server := &writeServer{replica: r}
	anyCA := httpapi.AllowAnyNetwork(identity.RoleCA)
	mux.Handle("POST "+api.PathPublication, anyCA, errorHandler(server.serveQuery))
	httpapi.HandleQuery(mux, "GET "+api.PathPublication, anyCA, server.readPoint)
	httpapi.HandleJSON(mux, "POST "+api.PathUpload, anyCA, server.addUpload)
	httpapi.HandleJSON(mux, "POST "+api.PathLease, httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleHostedCA), server.serveLease)
	httpapi.HandleJSON(mux, "POST "+api.PathMemberWatch, allowHosting, server.watchMembers)
	httpapi.HandleJSON(mux, "PUT "+api.PathRecord, anyCA, server.putRecord)
	httpapi.HandleQuery(mux, "GET "+api.PathRouterList, anyCA, server.readRouterList)
	httpapi.HandleJSON(mux, "PUT "+api.PathRouterList, anyCA, server.putRouterList)
	httpapi.HandleJSON(mux, "POST "+api.PathRepoReplace, httpapi.AllowFederation(identity.RoleOperator), server.replaceReplica)
	server.registerTrustRoutes(mux)
	server.registerLedgerRoutes(mux)
	server.registerLogRoutes(mux)
	server.registerRenewalRoutes(mux)
	r.registerArchiveRoutes(mux)
	r.reports.ListASNs = server.listMemberASNs
	r.process.AddCounter("pathseal_repo_queries_accepted_total", "Publication queries that succeeded.",
		func() float64 { return float64(server.acceptedCount.Load()) })
	r.process.AddCounter("pathseal_repo_queries_refused_total", "Publication queries that were refused.",
		func() float64 { return float64(server.refusedCount.Load()) })
}

func (s *writeServer) readRouterList(request *http.Request) (api.RouterList, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return api.RouterList{}, err
	}
	return view.state.getPublisher(httpapi.GetCaller(request).ASN).Roster, nil
}

func (s *state) checkNotRevoked(asn uint32) error {
	if s.getPublisher(asn).Membership == membershipRevoked {
		return httpapi.Errorf(http.StatusForbidden, "the trust anchor has revoked AS%d", asn)
	}
	return nil
}

func validateRouterList(asn uint32, routers []api.EnrolledRouter) error {
	if len(routers) > report.MaxRoutersPerNetwork {
		return httpapi.Errorf(http.StatusBadRequest, "%d routers exceed the limit of %d", len(routers), report.MaxRoutersPerNetwork)
	}
	names := map[string]bool{}
	for _, router := range routers {
		if router.ASN != asn || asn == 0 {
			return httpapi.Errorf(http.StatusForbidden, "AS%d may not enrol a router of AS%d", asn, router.ASN)
		}
		if identity.ValidateName(router.Name) != nil || names[router.Name] {
			return httpapi.Errorf(http.StatusBadRequest, "router name %.200q is invalid or listed twice", router.Name)
		}
		names[router.Name] = true
	}
	return nil
}

func (s *writeServer) putRouterList(request *http.Request, routerList api.RouterList) (api.RouterList, error) {
	asn := httpapi.GetCaller(request).ASN
	if err := validateRouterList(asn, routerList.Routers); err != nil {
		return routerList, err
	}
	next := api.RouterList{Version: routerList.Version + 1, Routers: routerList.Routers}
	_, err := s.replica.commitLeased(request, func(current *state) (*command, error) {
		switch stored := current.getPublisher(asn).Roster; {
		case stored.Version == next.Version && slices.Equal(stored.Routers, next.Routers):
			return nil, nil
		case stored.Version != routerList.Version:
			return nil, httpapi.Errorf(http.StatusConflict, "roster has version %d, not %d", stored.Version, routerList.Version)
		}
		return &command{Roster: &next}, current.checkNotRevoked(asn)
	})
	return next, err
}

func (s *writeServer) replaceReplica(request *http.Request, replacement api.ReplicaReplacement) (api.RepoStatus, error) {
	s.replacementMutex.Lock()
	defer s.replacementMutex.Unlock()
	_, err := s.replica.commitCommand(request.Context(), func(current *state) (*command, error) {
		if newName, isRecorded := current.ReplacementNames[replacement.OldName]; isRecorded && newName != replacement.NewName {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%q has already been replaced by %q", replacement.OldName, newName)
		}
		if current.isRetired(replacement.OldName) && slices.Contains(current.ReplicaNames, replacement.NewName) {
			return nil, nil
		}
		if err := errors.Join(identity.ValidateName(replacement.NewName), current.checkReplacement(replacement)); err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		}
		s.replica.isReplacing.Store(true)
		if !current.hasAuthorityLogs() {
			if err := s.replica.checkConcurrentReplacements(request.Context(), current, replacement.OldName); err != nil {
				return nil, err
			}
		}
		servingNames, err := s.replica.findRemainingQuorum(request.Context(), current, replacement.OldName)
		if !current.hasAuthorityLogs() {
			servingNames = nil
		}
		return &command{Replacement: &replacement, ServingNames: servingNames}, err
	})
	s.replica.isReplacing.Store(false)
	return s.replica.getStatus(), err
}

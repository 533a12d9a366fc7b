package repo

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// transferTimeout limits the transfer of one request or response body.
	transferTimeout = 5 * time.Minute
	// maxQueriesPerNetwork limits the queries of one network that a replica holds in memory.
	maxQueriesPerNetwork = 8
)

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
	// activeQueryCounts maps an ASN to an *atomic.Int32.
	activeQueryCounts           sync.Map
	acceptedCount, refusedCount atomic.Uint64
}

func registerWriteRoutes(mux *httpapi.Mux, r *replica) {
	server, anyCA := &writeServer{replica: r}, httpapi.AllowAnyNetwork(identity.RoleCA)
	mux.Handle("POST "+api.PathPublication, anyCA, errorHandler(server.serveQuery))
	httpapi.HandleQuery(mux, "GET "+api.PathPublication, anyCA, server.readPoint)
	httpapi.HandleQuery(mux, "GET "+api.PathRoster, anyCA, server.readRoster)
	httpapi.HandleJSON(mux, "PUT "+api.PathRoster, anyCA, server.putRoster)
	httpapi.HandleJSON(mux, "POST "+api.PathRepoReplace, httpapi.AllowFederation(identity.RoleOperator), server.replaceReplica)
	r.process.AddCounter("pathseal_repo_queries_accepted_total", "Publication queries that succeeded.",
		func() float64 { return float64(server.acceptedCount.Load()) })
	r.process.AddCounter("pathseal_repo_queries_refused_total", "Publication queries that were refused.",
		func() float64 { return float64(server.refusedCount.Load()) })
}

func (s *writeServer) serveQuery(writer http.ResponseWriter, request *http.Request) error {
	caller := httpapi.GetCaller(request)
	counter, _ := s.activeQueryCounts.LoadOrStore(caller.ASN, new(atomic.Int32))
	defer counter.(*atomic.Int32).Add(-1)
	if counter.(*atomic.Int32).Add(1) > maxQueriesPerNetwork {
		return httpapi.Errorf(http.StatusTooManyRequests, "AS%d already has %d queries in progress", caller.ASN, maxQueriesPerNetwork)
	}
	message, err := readBody(writer, request, publication.MaxMessageBytes)
	if err != nil {
		return err
	}
	reply, position, err := s.executeQuery(request, caller.ASN, message)
	switch {
	case errors.As(err, &reply.Refusal):
		s.refusedCount.Add(1)
		s.replica.process.Logger.Warn("publication refused", "caller", caller.String(), "code", reply.Refusal.Code, "reason", reply.Refusal.Text)
	case err != nil:
		return err
	default:
		s.acceptedCount.Add(1)
	}
	document, err := publication.EncodeReply(reply)
	if err == nil {
		message, err = publication.SignDocument(s.replica.process.Credentials, document)
	}
	header, headerErr := json.Marshal(position)
	if err := errors.Join(err, headerErr); err != nil {
		return err
	}
	writer.Header().Set(api.HeaderPosition, string(header))
	writeContent(writer, publication.ContentType, message)
	return nil
}

func (s *writeServer) executeQuery(request *http.Request, asn uint32, message []byte) (reply publication.Reply, position model.Position, err error) {
	document, err := publication.VerifyDocument(message, request.TLS)
	if err != nil {
		return reply, position, newRefusal(publication.CodeBadCMSSignature, "%v", err)
	}
	query, err := publication.DecodeQuery(document)
	if err != nil {
		return reply, position, newRefusal(publication.CodeXMLError, "%v", err)
	}
	if query.List {
		point, err := s.readPoint(request)
		reply.Hashes = map[string]string{}
		for uri, content := range point.Objects {
			reply.Hashes[uri] = publication.HashObject(content)
		}
		return reply, point.Position, err
	}
	s.waitForFirstCertificate(request.Context(), asn)
	result, err := s.replica.commitCommand(request.Context(), func(current *state) (*command, error) {
		return s.validator.buildCommand(current, asn, query.Changes, time.Now())
	})
	if err != nil {
		return reply, position, err
	}
	return reply, result.Position, nil
}

// waitForFirstCertificate briefly holds the query of a member that started together with the trust anchor.
func (s *writeServer) waitForFirstCertificate(ctx context.Context, asn uint32) {
	ctx, cancel := s.replica.limitRequest(ctx)
	defer cancel()
	_, _ = s.replica.waitForView(ctx, func(view *replicaView) bool { // After a timeout, validation refuses the query.
		return asn == 0 || view.state.getPublisher(asn).Membership != membershipUnknown
	})
}

func (s *writeServer) readPoint(request *http.Request) (api.PublicationPoint, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return api.PublicationPoint{}, err
	}
	objects := view.state.getPublisher(httpapi.GetCaller(request).ASN).Objects
	return api.PublicationPoint{Position: view.state.Position, Objects: copyMap(objects)}, nil
}

func (s *writeServer) readRoster(request *http.Request) (api.Roster, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return api.Roster{}, err
	}
	return view.state.getPublisher(httpapi.GetCaller(request).ASN).Roster, nil
}

func (s *state) checkNotRevoked(asn uint32) error {
	if s.getPublisher(asn).Membership == membershipRevoked {
		return httpapi.Errorf(http.StatusForbidden, "the trust anchor has revoked AS%d", asn)
	}
	return nil
}

func validateRoster(asn uint32, routers []api.EnrolledRouter) error {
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

func (s *writeServer) putRoster(request *http.Request, roster api.Roster) (api.Roster, error) {
	asn := httpapi.GetCaller(request).ASN
	if err := validateRoster(asn, roster.Routers); err != nil {
		return roster, err
	}
	next := api.Roster{Version: roster.Version + 1, Routers: roster.Routers}
	_, err := s.replica.commitCommand(request.Context(), func(current *state) (*command, error) {
		switch stored := current.getPublisher(asn).Roster; {
		case stored.Version == next.Version && slices.Equal(stored.Routers, next.Routers):
			return nil, nil
		case stored.Version != roster.Version:
			return nil, httpapi.Errorf(http.StatusConflict, "roster has version %d, not %d", stored.Version, roster.Version)
		}
		return &command{ASN: asn, Roster: &next}, current.checkNotRevoked(asn)
	})
	return next, err
}

func (s *writeServer) replaceReplica(request *http.Request, replacement api.ReplicaReplacement) (api.RepoStatus, error) {
	_, err := s.replica.commitCommand(request.Context(), func(current *state) (*command, error) {
		if current.isRetired(replacement.OldName) && slices.Contains(current.ReplicaNames, replacement.NewName) {
			return nil, nil
		}
		if err := errors.Join(identity.ValidateName(replacement.NewName), current.checkReplacement(replacement)); err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		}
		return &command{Replacement: &replacement}, nil
	})
	return s.replica.getStatus(), err
}

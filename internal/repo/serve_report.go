package repo

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
)

const (
	// headerCaller carries the identity on whose behalf a replica forwards a request to the leader.
	headerCaller   = "Pathseal-Caller"
	maxReportBytes = 8 << 20
)

// serveReport answers a report request on the leader, and forwards it from any other replica.
func (r *replica) serveReport(writer http.ResponseWriter, request *http.Request) (err error) {
	caller := httpapi.GetCaller(request)
	isForwarded := caller.Role == identity.RoleRepo && slices.Contains(r.view.Load().state.ReplicaNames, caller.Name)
	if isForwarded {
		caller, err = identity.Parse(request.Header.Get(headerCaller))
		if err != nil {
			return httpapi.Errorf(http.StatusBadRequest, "header %s: %w", headerCaller, err)
		}
	}
	if err := r.view.Load().state.checkNotRevoked(caller.ASN); err != nil {
		return err
	}
	if isForwarded {
		r.reports.Serve(writer, request, caller)
		return nil
	}
	r.cacheHosts.recordRequest(request, caller)
	body, err := readBody(writer, request, maxReportBytes)
	if err != nil {
		return err
	}
	for {
		ctx, cancel := r.limitRequest(request.Context())
		view, err := r.waitForView(ctx, hasLeader)
		cancel()
		if err != nil {
			return err
		}
		if view.leaderID == r.id {
			request.Body = io.NopCloser(bytes.NewReader(body))
			r.reports.Serve(writer, request, caller)
			return nil
		}
		// A leader of release 0.3 has no stream.
		if !report.NeedsCancellation(request.URL.Path) && len(body) <= maxStreamedReportBytes && view.state.hasAuthorityLogs() {
			err = r.streamReport(writer, request, caller, view, body)
		} else {
			err = r.forwardReport(writer, request, view, body)
		}
		if err == nil {
			return nil
		}
		// If the leader has failed, its successor gets the request.
		select {
		case <-view.leadership.Done():
			continue
		case <-time.After(2 * r.electionTimeout):
		case <-request.Context().Done():
		}
		return httpapi.Errorf(http.StatusBadGateway, "forward to the leader: %w", err)
	}
}

// forwardReport writes nothing to writer if it returns an error.
func (r *replica) forwardReport(writer http.ResponseWriter, request *http.Request, view *replicaView, body []byte) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(view.leadership, cancel)()
	url := "https://" + r.transport.getReplica(view.leaderID).Address + request.URL.Path
	forwarded, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	forwarded.Header.Set(headerCaller, httpapi.GetCaller(request).String())
	response, err := r.transport.client.HTTP.Do(forwarded)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	writer.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	writer.WriteHeader(response.StatusCode)
	_, _ = io.Copy(writer, response.Body) // The caller detects a truncated JSON body.
	return nil
}

package repo

import (
	"encoding/base64"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	snapshotFileName = "snapshot.xml"
	deltaFileName    = "delta.xml"
	xmlContentType   = "application/xml"
	// responseCacheLifetime bounds how long an attestation outlives a renewed TLS certificate.
	responseCacheLifetime = time.Minute
)

// responseCache holds bytes derived from the latest state that was asked for.
type responseCache struct {
	mutex     sync.Mutex
	position  model.Position
	createdAt time.Time
	content   []byte
}

// getLatest returns the replica's latest state in epoch, and the result of build for it.
// Concurrent callers share one build.
func (c *responseCache) getLatest(r *replica, epoch uint64, build func(*state) ([]byte, error)) (*state, []byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, err := r.getStateInEpoch(epoch)
	if err != nil {
		return nil, nil, err
	}
	if c.position != current.Position || time.Since(c.createdAt) > responseCacheLifetime {
		content, err := build(current)
		if err != nil {
			return nil, nil, err
		}
		c.position = current.Position
		c.createdAt = time.Now()
		c.content = content
	}
	return current, c.content, nil
}

// rrdpServer serves standard RRDP and its extension, all without a client certificate.
type rrdpServer struct {
	replica                                         *replica
	notification, snapshotNotification, attestation responseCache
	downloads                                       *downloadLimiter
	endedOrigins, previousNotices                   noticeCache[ledger.Notices]
	signingStops                                    signingStopCache
	slurmKeys                                       noticeCache[[]rpki.SLURMFilter]
}

func registerRRDPRoutes(mux *httpapi.Mux, r *replica) {
	server := &rrdpServer{replica: r, downloads: newDownloadLimiter()}
	for path, handler := range map[string]errorHandler{
		api.PathTrustAnchor:  server.serveTrustAnchor,
		api.PathNotification: server.serveNotification,
		api.PathSLURM:        server.newSLURMHandler(base64.RawURLEncoding),
		api.PathPaddedSLURM:  server.newSLURMHandler(base64.StdEncoding),
		rrdp.PathUpdate:      server.serveUpdate,
		"/rrdp/{session}/{serial}/" + snapshotFileName: server.newFileHandler((*state).buildSnapshot),
		"/rrdp/{session}/{serial}/" + deltaFileName:    server.newFileHandler((*state).buildDelta),
	} {
		mux.Handle("GET "+path, httpapi.AllowPublic, handler)
	}
	httpapi.HandleQuery(mux, "GET "+rrdp.PathWait, httpapi.AllowPublic, server.waitForChange)
}

func writeContent(writer http.ResponseWriter, contentType string, content []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = writer.Write(content) // A failure means that the client disconnected.
}

func writeDocument(writer http.ResponseWriter, content document, isAuthenticated bool) {
	// The deadline keeps a client that does not read from retaining an old state.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	if isAuthenticated {
		writer = deadlineRenewingWriter{writer}
	}
	_ = content.Encode(writer) // A failure means that the client disconnected.
}

// deadlineRenewingWriter applies transferTimeout to a lack of progress instead of the whole response.
type deadlineRenewingWriter struct{ http.ResponseWriter }

func (w deadlineRenewingWriter) Write(data []byte) (int, error) {
	response := struct {
		io.Writer
		*http.ResponseController
	}{w.ResponseWriter, http.NewResponseController(w.ResponseWriter)}
	if err := host.WriteWithIdleTimeout(response, data, transferTimeout); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *rrdpServer) serveTrustAnchor(writer http.ResponseWriter, request *http.Request) error {
	view, err := s.replica.readConfirmed(request.Context())
	if err == nil {
		writeContent(writer, "application/pkix-cert", view.state.TrustAnchor)
	}
	return err
}

func (s *rrdpServer) serveNotification(writer http.ResponseWriter, request *http.Request) error {
	view, err := s.replica.readServable(request)
	if err != nil {
		return err
	}
	// FORT 1.5 loads nothing from a list of deltas that starts after its own serial, but loads the snapshot if there is no list.
	omitsDeltas := strings.HasPrefix(request.UserAgent(), "fort/1.5")
	cache := &s.notification
	if omitsDeltas {
		cache = &s.snapshotNotification
	}
	_, content, err := cache.getLatest(s.replica, view.state.Position.Epoch, func(current *state) ([]byte, error) {
		notification := current.buildNotification()
		if omitsDeltas {
			notification.Deltas = nil
		}
		return xml.Marshal(notification)
	})
	if err == nil {
		writer.Header().Set("Cache-Control", "no-store")
		writeContent(writer, xmlContentType, content)
	}
	return err
}

func (s *rrdpServer) newFileHandler(build func(*state, uint64) *rrdp.Document) errorHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		// The confirmed read lets a lagging replica serve a file that another replica has named.
		view, err := s.replica.readConfirmed(request.Context())
		if err != nil {
			return err
		}
		writer.Header().Set("Content-Type", xmlContentType)
		writer.Header().Set("Cache-Control", "max-age=86400, immutable")
		return s.downloads.serveDocument(writer, request, func() document {
			serial, err := strconv.ParseUint(request.PathValue("serial"), 10, 64)
			if err != nil || request.PathValue("session") != view.state.SessionID {
				return nil
			}
			if file := build(view.state, serial); file != nil {
				return file
			}
			return nil
		})
	}
}

func (s *rrdpServer) serveUpdate(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	cursor := rrdp.ParseCursor(query)
	var held model.Position
	if query.Has(rrdp.ParameterRecent) {
		held = cursor.Position
	}
	view, age, err := s.replica.readRecent(request.Context(), held)
	if err == nil {
		err = s.replica.checkServable(request, view)
	}
	if err != nil {
		return err
	}
	if age > 0 {
		writer.Header().Set(rrdp.HeaderReadAge, age.String())
	}
	current, attestation, err := s.attestation.getLatest(s.replica, view.state.Position.Epoch, s.signPosition)
	if err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set(rrdp.HeaderAttestation, string(attestation))
	writer.Header().Set(rrdp.HeaderHistoryHash, current.History.Hash)
	writer.Header().Set(rrdp.HeaderReplicaCount, strconv.Itoa(len(current.ReplicaNames)))
	writer.Header()[rrdp.HeaderSuccessorReplica] = s.replica.listSuccessorReplicas(current)
	writer.Header().Set(api.HeaderTrustHash, current.Trust.formatHash())
	records := s.replica.getRevocations(current)
	writer.Header().Set(rrdp.HeaderRevocationCursor, records.GetEnd().String())
	s.detectRollback(request, cursor.Position, current.Position)
	return s.downloads.serveDocument(writer, request, func() document {
		content, isSnapshot := current.buildUpdate(cursor)
		writer.Header().Set("Content-Type", xmlContentType)
		if merged, isDelta := content.(*rrdp.MergedDelta); isDelta && query.Has(rrdp.ParameterCompact) {
			if compact, isCompact := merged.ToCompact(); isCompact {
				content = compact
				writer.Header().Set("Content-Type", rrdp.CompactContentType)
			}
		}
		known, notices := query.Get(rrdp.ParameterEndedOrigins), s.endedOrigins.getValue(current, records, buildEndedOrigins)
		notices = s.signingStops.addStops(notices, &current.Ledger, s.replica.cycle, s.replica.clock.GetTime())
		if query.Has(rrdp.ParameterNotices) {
			known, notices = query.Get(rrdp.ParameterNotices), s.previousNotices.getValue(current, records, buildPreviousNotices)
		}
		if known != "" && (isSnapshot || known != strconv.FormatUint(notices.Version, 10)) {
			writeNotices(writer, notices)
		}
		return content
	})
}

// writeNotices begins a response that writeDocument continues.
func writeNotices(writer http.ResponseWriter, notices ledger.Notices) {
	content, _ := json.Marshal(notices) // Only a time beyond the year 9999 fails, and the client then refuses the response.
	writer.Header().Set(rrdp.HeaderNoticesLength, strconv.Itoa(len(content)))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	_, _ = writer.Write(content) // A failure means that the client disconnected.
}

// detectRollback raises an alarm if one of the federation's own nodes has seen a position after the
// confirmed one. Replicas cannot tell by themselves that all their disk images were restored.
func (s *rrdpServer) detectRollback(request *http.Request, seen, confirmed model.Position) {
	if seen.Compare(confirmed) <= 0 {
		return
	}
	if caller := httpapi.GetCaller(request); caller.Role != "" && caller.IsFederation() {
		s.replica.process.Alarms.Raise(alarmRolledBack, daemon.SeverityCritical,
			fmt.Sprintf("%s has seen position %+v, but the repository is at %+v; run `pathseal repo recover`", caller, seen, confirmed))
	}
}

func (s *rrdpServer) signPosition(current *state) ([]byte, error) {
	signature, chain, err := s.replica.process.Credentials.Sign(current.Position.AppendSignedBytes(nil))
	if err != nil {
		return nil, err
	}
	return json.Marshal(model.Attestation{Position: current.Position, Signature: signature, Chain: chain})
}

// waitForChange fails early on a replica that has lost its quorum, so that the client moves to another.
func (s *rrdpServer) waitForChange(request *http.Request) (model.Position, error) {
	query := request.URL.Query()
	timeout, err := time.ParseDuration(query.Get("timeout"))
	if err != nil {
		return model.Position{}, httpapi.Errorf(http.StatusBadRequest, "timeout: %w", err)
	}
	after := rrdp.ParseCursor(query).Position
	view, err := s.replica.readLaterState(request.Context(), after.Epoch, longPoll{wait: timeout, hasNews: func(current *state) bool {
		return current.Position.Compare(after) > 0
	}})
	if err != nil {
		return model.Position{}, err
	}
	return view.state.Position, nil
}

package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/node/identity"
)

// Every request with another method than GET or HEAD is a write, unless MarkQueries names its path.
// So a new route refuses viewers and is logged without any code of its own.

const (
	// WriteMessage is the message of the log line of a write.
	WriteMessage = "write"
	// anonymousActor is the actor of a request without a client certificate.
	anonymousActor = "anonymous"
	// maxLoggedTextLength limits what a client can put into a log line.
	maxLoggedTextLength = 256
)

// pathKind is zero for an ordinary write.
type pathKind int

const (
	pathQuery pathKind = iota + 1
	pathRoutine
)

// writeLog classifies the paths of a Mux.
type writeLog struct {
	kinds map[string]pathKind
	// anonymousRefusals keeps clients without a certificate from displacing the other lines in the log's queue.
	anonymousRefusals *rate.Limiter
}

func newWriteLog() writeLog {
	return writeLog{kinds: map[string]pathKind{}, anonymousRefusals: rate.NewLimiter(rate.Every(time.Second), 100)}
}

// MarkQueries declares that a POST to one of paths changes nothing. It must precede the first request.
func (m *Mux) MarkQueries(paths ...string) { m.markPaths(pathQuery, paths) }

// MarkRoutine declares that nodes write to paths continuously, so that only a refused authorization is logged above the debug level.
// It must precede the first request.
func (m *Mux) MarkRoutine(paths ...string) { m.markPaths(pathRoutine, paths) }

func (m *Mux) markPaths(kind pathKind, paths []string) {
	for _, path := range paths {
		m.writes.kinds[path] = kind
	}
}

// IsWrite reports whether a request with method and path may change something.
func (m *Mux) IsWrite(method, path string) bool {
	return method != http.MethodGet && method != http.MethodHead && m.writes.kinds[path] != pathQuery
}

// writeRecord collects the log line of one write.
type writeRecord struct {
	http.ResponseWriter
	actor      string
	status     int
	errorText  string
	attributes []any
}

type writeRecordKey struct{}

// WriteHeader implements http.ResponseWriter.
func (r *writeRecord) WriteHeader(status int) {
	r.status = cmp.Or(r.status, status)
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap is called by http.ResponseController.
func (r *writeRecord) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// DescribeWrite adds attributes, which must hold no secret, to the log line of request.
func DescribeWrite(request *http.Request, attributes ...any) {
	if record, isWrite := request.Context().Value(writeRecordKey{}).(*writeRecord); isWrite {
		record.attributes = append(record.attributes, attributes...)
	}
}

// SetActor names the actor of a write that its body authenticates.
func SetActor(request *http.Request, actor string) {
	if record, isWrite := request.Context().Value(writeRecordKey{}).(*writeRecord); isWrite {
		record.actor = actor
	}
}

// RefuseRequest answers, with err, a request that never reaches a Mux, and logs it if it is a write.
func (m *Mux) RefuseRequest(writer http.ResponseWriter, request *http.Request, err error) {
	m.serveAndLog(writer, request, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { WriteError(writer, err) }))
}

// serveAndLog refuses a viewer's write before handler selects a route, and logs the result of any write.
func (m *Mux) serveAndLog(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	if !m.IsWrite(request.Method, request.URL.Path) {
		handler.ServeHTTP(writer, request)
		return
	}
	caller := GetCaller(request)
	record := &writeRecord{ResponseWriter: writer, actor: anonymousActor}
	if caller.Role != "" {
		record.actor = caller.String()
	}
	defer m.logWrite(request, record)
	if caller.Role == identity.RoleViewer {
		WriteError(record, Errorf(http.StatusForbidden, "%s is a viewer and can change nothing", caller))
		return
	}
	handler.ServeHTTP(record, request.WithContext(context.WithValue(request.Context(), writeRecordKey{}, record)))
}

func (m *Mux) logWrite(request *http.Request, record *writeRecord) {
	status, level := cmp.Or(record.status, http.StatusOK), slog.LevelInfo
	switch {
	case status >= http.StatusBadRequest && record.actor == anonymousActor && !m.writes.anonymousRefusals.Allow():
		level = slog.LevelDebug
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		level = slog.LevelWarn
	case m.writes.kinds[request.URL.Path] == pathRoutine:
		level = slog.LevelDebug
	}
	if m.WriteLogger == nil || !m.WriteLogger.Enabled(request.Context(), level) {
		return
	}
	attributes := append([]any{
		"actor", record.actor, "address", request.RemoteAddr, "request", truncateText(request.Method + " " + request.URL.Path), "status", status,
	}, record.attributes...)
	if record.errorText != "" {
		attributes = append(attributes, "error", truncateText(record.errorText))
	}
	m.WriteLogger.Log(request.Context(), level, WriteMessage, attributes...)
}

func truncateText(text string) string { return text[:min(len(text), maxLoggedTextLength)] }

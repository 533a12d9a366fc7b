// Package httpapi owns JSON over mutual TLS: a mux in which every route states
// its authorization rule, typed handlers, and the matching client.
package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/identity"
)

// MaxRequestBytes is the request body limit of HandleJSON.
const MaxRequestBytes = 4 << 20

const (
	readHeaderTimeout = 30 * time.Second
	readBodyTimeout   = time.Minute
	serverIdleTimeout = 2 * clientIdleTimeout
	shutdownTimeout   = time.Second
	maxHeaderBytes    = 64 << 10
)

// Mux routes requests after checking each route's Rule.
type Mux struct {
	// IsShared makes HandleJSON use ReadBoundedJSON, and limits each member's concurrent requests.
	IsShared bool
	// DescribeOwnRevocation is optional. It extends the refusal of a caller of the server's network once that network is revoked.
	DescribeOwnRevocation func() string
	// CheckCaller is optional. It can refuse an authenticated caller of a route that is not public.
	CheckCaller func(*http.Request) error
	// GetTime is optional, and replaces the local clock in each response's Date header.
	GetTime func() time.Time
	// OnCATime is optional. It receives the Date header of each authorized request by a CA.
	OnCATime func(time.Time)
	// GetShedTerm is optional. Unless its result is 0, a client that knows other servers moves to one, once for each value.
	GetShedTerm func(*http.Request) uint64
	// WriteLogger is optional. It gets one line for each write, accepted or refused.
	WriteLogger *slog.Logger

	credentials *identity.Credentials
	server      identity.Identity
	routes      http.ServeMux
	patterns    []string
	requests    requestLimiter
	writes      writeLog
}

// NewMux returns an empty Mux for the holder of credentials. With nil
// credentials every caller is anonymous.
func NewMux(credentials *identity.Credentials) *Mux {
	mux := &Mux{credentials: credentials, writes: newWriteLog()}
	if credentials != nil {
		mux.server = credentials.Identity()
	}
	return mux
}

// Handle registers handler under an http.ServeMux pattern such as "GET /v1/peers".
func (m *Mux) Handle(pattern string, rule Rule, handler http.Handler) {
	m.patterns = append(m.patterns, pattern)
	m.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if err := m.authorizeRequest(request, rule); err != nil {
			WriteError(writer, err)
			return
		}
		if m.OnCATime != nil && GetCaller(request).Role == identity.RoleCA {
			m.OnCATime(ParseDate(request.Header))
		}
		if m.IsShared && request.ContentLength != 0 {
			release, err := m.requests.admitRequest(request, GetCaller(request))
			if err != nil {
				WriteError(writer, err)
				return
			}
			defer release()
		}
		handler.ServeHTTP(writer, request)
	})
}

// Route is a registered pattern.
type Route struct {
	Pattern string `json:"pattern"`
	// IsWrite is also true for a pattern without a method.
	IsWrite bool `json:"is_write"`
}

// ListRoutes returns the routes in the order of their registration.
func (m *Mux) ListRoutes() (routes []Route) {
	for _, pattern := range m.patterns {
		method, path, _ := strings.Cut(pattern, " ")
		routes = append(routes, Route{pattern, m.IsWrite(method, path)})
	}
	return routes
}

// HandleFunc is Handle for a function.
func (m *Mux) HandleFunc(pattern string, rule Rule, handler http.HandlerFunc) {
	m.Handle(pattern, rule, handler)
}

// acceptTimeKey holds, in the context of a request, the time at which its connection was accepted.
type acceptTimeKey struct{}

// ServeHTTP implements http.Handler.
func (m *Mux) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if m.GetTime != nil {
		if now := m.GetTime(); time.Until(now).Abs() > time.Second { // The default is the time of the response, which can be later.
			setDate(writer.Header(), now)
		}
	}
	// The client would otherwise keep the connection until the replaced certificate expires, which fails a request in progress.
	if acceptedAt, isKnown := request.Context().Value(acceptTimeKey{}).(time.Time); isKnown && m.credentials != nil &&
		m.credentials.IsReplacedSince(acceptedAt) {
		writer.Header().Set("Connection", "close")
	}
	m.setShedTerm(writer, request)
	m.serveAndLog(writer, request, &m.routes)
}

func (m *Mux) authorizeRequest(request *http.Request, rule Rule) error {
	caller := GetCaller(request)
	if rule(m.server, identity.Identity{}) {
		// A revoked member's nodes read their own revocation from public routes, as anonymous clients.
		if m.credentials != nil && caller.Role != "" && m.credentials.CheckRevocation(*request.TLS) != nil {
			request.TLS = nil
		}
		return nil
	}
	if m.credentials == nil || caller.Role == "" {
		return Errorf(http.StatusUnauthorized, "%s requires a client certificate", request.Pattern)
	}
	if err := m.credentials.CheckRevocation(*request.TLS); err != nil {
		if m.DescribeOwnRevocation != nil && caller.ASN == m.server.ASN && m.credentials.IsAuthorityRevoked() {
			return Errorf(http.StatusForbidden, "%s: %w", m.DescribeOwnRevocation(), err)
		}
		return Errorf(http.StatusForbidden, "%w", err)
	}
	if m.CheckCaller != nil {
		if err := m.CheckCaller(request); err != nil {
			return Errorf(http.StatusForbidden, "%w", err)
		}
	}
	if !rule(m.server, caller) {
		return Errorf(http.StatusForbidden, "%s is not authorized for %s on %s", caller, request.Pattern, m.server)
	}
	return nil
}

// GetCaller returns the authenticated client, or the zero Identity if it
// presented no certificate. The zero Identity has ASN 0 and an empty Role.
func GetCaller(request *http.Request) identity.Identity {
	if request.TLS == nil {
		return identity.Identity{}
	}
	caller, _ := identity.FromConnection(*request.TLS)
	return caller
}

// HandleJSON registers a handler that takes and returns JSON. An empty body is
// the zero Input, and a body above MaxRequestBytes is refused.
func HandleJSON[Input, Output any](mux *Mux, pattern string, rule Rule, handle func(*http.Request, Input) (Output, error)) {
	HandleQuery(mux, pattern, rule, func(request *http.Request) (output Output, err error) {
		var input Input
		if mux.IsShared {
			err = ReadBoundedJSON(request, GetCaller(request).ASN, MaxRequestBytes, &input)
		} else {
			err = ReadJSON(request, MaxRequestBytes, &input)
		}
		if err != nil {
			return output, err
		}
		return handle(request, input)
	})
}

// HandleQuery registers a handler that returns JSON and reads its input itself,
// from the URL or through ReadJSON.
func HandleQuery[Output any](mux *Mux, pattern string, rule Rule, handle func(*http.Request) (Output, error)) {
	mux.HandleFunc(pattern, rule, func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength != 0 {
			// net/http clears this deadline at the end of the body.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(readBodyTimeout))
		}
		output, err := handle(request)
		if err != nil {
			WriteError(writer, err)
			return
		}
		WriteJSON(writer, http.StatusOK, output)
	})
}

// ReadJSON decodes a request body of at most maxBytes into target. An empty
// body leaves target unchanged.
func ReadJSON(request *http.Request, maxBytes int64, target any) error {
	return decodeBody(request, maxBytes, func(body []byte) error { return json.Unmarshal(body, target) })
}

func decodeBody(request *http.Request, maxBytes int64, decode func(body []byte) error) error {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBytes+1))
	if int64(len(body)) > maxBytes {
		return Errorf(http.StatusRequestEntityTooLarge, "request body exceeds the limit of %d bytes", maxBytes)
	}
	if err == nil && len(body) > 0 {
		err = decode(body)
	}
	if err != nil {
		return Errorf(http.StatusBadRequest, "invalid request body: %w", err)
	}
	return nil
}

// WriteJSON sends value as the response.
func WriteJSON(writer http.ResponseWriter, status int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		WriteError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(body, '\n')) // A failure means that the client disconnected.
}

// limitBodyDuration gives every request body a deadline, which a handler that reads it may extend.
// net/http also waits for a body that the handler has ignored, and clears the deadline at its end.
func limitBodyDuration(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength != 0 {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(readHeaderTimeout))
		}
		handler.ServeHTTP(writer, reportUploadProgress(writer, request))
	}
}

// Serve serves handler on listener (wrap it with tls.NewListener for TLS) until
// ctx ends, which also cancels the requests in progress. It closes listener.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	return ServeWithLimit(ctx, listener, handler, logger, computeMaxConnectionCount())
}

// ServeWithLimit is Serve for a listener that has only maxConnectionCount of its process's DescriptorBudget.
func ServeWithLimit(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger, maxConnectionCount int) error {
	server := &http.Server{
		Handler:           limitBodyDuration(handler),
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       serverIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ConnState:         newConnectionLimiter(maxConnectionCount).observeState,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, acceptTimeKey{}, time.Now())
		},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	stopped := make(chan struct{})
	cancelShutdown := context.AfterFunc(ctx, func() {
		defer close(stopped)
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		if server.Shutdown(shutdownContext) != nil {
			_ = server.Close()
		}
	})
	err := server.Serve(listener)
	if cancelShutdown() {
		return errors.Join(err, server.Close())
	}
	<-stopped
	return nil
}

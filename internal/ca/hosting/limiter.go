package hosting

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// A request costs one token, and one more for each bytesPerToken of its body and of its response.
const (
	tokensPerSecond = 100
	burstTokenCount = 2048
	bytesPerToken   = 16 << 10
	// maxRequestDelay bounds the queue, and so the effect of a flood after its end or the revocation of its credentials.
	maxRequestDelay = 30 * time.Second
)

// requestLimiter bounds the processor time that each role of each member gets, by delaying its requests. A router's flood therefore
// does not delay its own operators either. It is safe for concurrent use.
type requestLimiter struct {
	// limiters maps a limiterKey to a *rate.Limiter.
	limiters sync.Map
}

// limiterKey has either asn and role or, for an anonymous client, source.
type limiterKey struct {
	asn    uint32
	role   identity.Role
	source netip.Prefix
}

func getLimiterKey(request *http.Request, caller identity.Identity) limiterKey {
	if caller.Role != "" {
		return limiterKey{asn: caller.ASN, role: caller.Role}
	}
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // A TCP connection always has one.
	address := remote.Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64)) // A host can use its whole IPv6 subnet.
	return limiterKey{source: source}
}

// removeIdleLimiters deletes those that are equal to a new one.
func (l *requestLimiter) removeIdleLimiters() {
	for key, stored := range l.limiters.Range {
		if stored.(*rate.Limiter).Tokens() >= burstTokenCount {
			l.limiters.Delete(key)
		}
	}
}

// serveRequest passes request to handler, or has mux log and refuse it.
func (l *requestLimiter) serveRequest(
	mux *httpapi.Mux, writer http.ResponseWriter, request *http.Request, caller identity.Identity, handler http.Handler,
) {
	if caller.Role != "" && caller.IsFederation() {
		handler.ServeHTTP(writer, request)
		return
	}
	key := getLimiterKey(request, caller)
	stored, isKnown := l.limiters.Load(key)
	if !isKnown {
		stored, _ = l.limiters.LoadOrStore(key, rate.NewLimiter(tokensPerSecond, burstTokenCount))
	}
	limiter, bodyBytes := stored.(*rate.Limiter), request.ContentLength
	if bodyBytes < 0 {
		bodyBytes = httpapi.MaxRequestBytes
	}
	waitContext, cancelWait := context.WithTimeout(request.Context(), maxRequestDelay)
	defer cancelWait()
	if limiter.WaitN(waitContext, 1+countTokens(bodyBytes)) != nil {
		mux.RefuseRequest(writer, request, httpapi.Errorf(http.StatusTooManyRequests,
			"the requests of this role or address exceed %d a second, and this one would wait over %s", tokensPerSecond, maxRequestDelay))
		return
	}
	counter := &countingWriter{ResponseWriter: writer}
	handler.ServeHTTP(counter, request)
	// Concurrent responses were all admitted before the first was counted, so their sum has no other bound.
	maxTokenCount := int(limiter.Tokens()+maxRequestDelay.Seconds()*tokensPerSecond) - 1
	limiter.ReserveN(time.Now(), max(min(countTokens(counter.byteCount), maxTokenCount), 0))
}

func countTokens(byteCount int64) int { return int(min(byteCount/bytesPerToken, burstTokenCount-1)) }

type countingWriter struct {
	http.ResponseWriter
	byteCount int64
}

// Write implements io.Writer.
func (w *countingWriter) Write(content []byte) (int, error) {
	w.byteCount += int64(len(content))
	return w.ResponseWriter.Write(content)
}

// Unwrap is called by http.ResponseController.
func (w *countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

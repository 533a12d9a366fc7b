package hosting

import (
	"net/http"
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
)

// requestLimiter bounds the processor time that each role of each member gets, by delaying its requests. A router's flood therefore
// does not delay its own operators either. Clients without a certificate share one limit. It is safe for concurrent use.
type requestLimiter struct {
	// limiters maps an identity.Identity without its name to a *rate.Limiter.
	limiters sync.Map
}

func (l *requestLimiter) serveRequest(writer http.ResponseWriter, request *http.Request, caller identity.Identity, handler http.Handler) {
	if caller.Role != "" && caller.IsFederation() {
		handler.ServeHTTP(writer, request)
		return
	}
	caller.Name = ""
	stored, isKnown := l.limiters.Load(caller)
	if !isKnown {
		stored, _ = l.limiters.LoadOrStore(caller, rate.NewLimiter(tokensPerSecond, burstTokenCount))
	}
	limiter, bodyBytes := stored.(*rate.Limiter), request.ContentLength
	if bodyBytes < 0 {
		bodyBytes = httpapi.MaxRequestBytes
	}
	if err := limiter.WaitN(request.Context(), 1+countTokens(bodyBytes)); err != nil {
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusTooManyRequests, "%w", err))
		return
	}
	counter := &countingWriter{ResponseWriter: writer}
	handler.ServeHTTP(counter, request)
	limiter.ReserveN(time.Now(), countTokens(counter.byteCount))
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

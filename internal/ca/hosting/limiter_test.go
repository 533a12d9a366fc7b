package hosting

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// measureRequest returns the status and the delay of a request that declares bodyBytes, and sends none.
func measureRequest(limiter *requestLimiter, caller identity.Identity, address string, bodyBytes int64) (int, time.Duration) {
	request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
	request.RemoteAddr, request.ContentLength = address, bodyBytes
	startedAt := time.Now()
	limiter.serveRequest(httpapi.NewMux(nil), response, request, caller, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	return response.Code, time.Since(startedAt)
}

func startFlood(limiter *requestLimiter, caller identity.Identity, address string) {
	for range 100 {
		go measureRequest(limiter, caller, address, burstTokenCount*bytesPerToken)
	}
	synctest.Wait()
}

func TestAnonymousFloodDelaysOnlyItsOwnAddress(t *testing.T) {
	for flooding, other := range map[string]string{"192.0.2.1": "192.0.2.2", "[2001:db8::1]": "[2001:db8:0:1::1]"} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour)
			var limiter requestLimiter
			startFlood(&limiter, identity.Identity{}, flooding+":1000")
			status, delay := measureRequest(&limiter, identity.Identity{}, other+":1000", 100)
			require.Equal(t, http.StatusOK, status)
			require.Zero(t, delay)
			limiter.removeIdleLimiters()
			_, delay = measureRequest(&limiter, identity.Identity{}, flooding+":1001", 100)
			require.Positive(t, delay)
		})
	}
}

func TestFloodHasNoEffectAfterMaxRequestDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		var limiter requestLimiter
		startFlood(&limiter, identity.Identity{ASN: 64500, Role: identity.RoleOperator, Name: "stolen"}, "192.0.2.1:1000")
		time.Sleep(maxRequestDelay)
		status, delay := measureRequest(&limiter, identity.Identity{ASN: 64500, Role: identity.RoleOperator, Name: "anna"}, "192.0.2.2:1000", 100)
		require.Equal(t, http.StatusOK, status)
		require.Zero(t, delay)

		time.Sleep(burstTokenCount * time.Second / tokensPerSecond)
		limiter.removeIdleLimiters()
		for key := range limiter.limiters.Range {
			require.Fail(t, "an idle limiter remains", "%v", key)
		}
	})
}

func TestLargeResponsesHaveNoEffectAfterMaxRequestDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter requestLimiter
		caller, body := identity.Identity{ASN: 64500, Role: identity.RoleOperator}, make([]byte, 400*bytesPerToken)
		for index := range 100 {
			go limiter.serveRequest(httpapi.NewMux(nil), &httptest.ResponseRecorder{}, httptest.NewRequest(http.MethodGet, "/", nil), caller,
				http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					time.Sleep(time.Duration(1+index) * time.Millisecond)
					_, _ = writer.Write(body)
				}))
		}
		time.Sleep(time.Second)
		status, delay := measureRequest(&limiter, caller, "192.0.2.2:1000", 100)
		require.Equal(t, http.StatusOK, status)
		require.InDelta(t, maxRequestDelay, delay, float64(time.Second))
	})
}

func TestWriteAboveTheLimitIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		var limiter requestLimiter
		var lines strings.Builder
		mux, request := httpapi.NewMux(nil), httptest.NewRequest(http.MethodPost, "/v1/roas", nil)
		mux.WriteLogger, request.ContentLength = slog.New(slog.NewTextHandler(&lines, nil)), burstTokenCount*bytesPerToken
		startFlood(&limiter, identity.Identity{}, request.RemoteAddr)
		limiter.serveRequest(mux, httptest.NewRecorder(), request, identity.Identity{}, nil)
		require.Contains(t, lines.String(), "status=429")
	})
}

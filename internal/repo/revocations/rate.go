package revocations

import (
	"net/http"
	"sync"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// The callers with one role in one member share recordsPerSecond, and so do all clients without a certificate.
// A request counts as at least minRequestRecordCount.
const (
	recordsPerSecond      = 1 << 16
	minRequestRecordCount = 128
)

// rateLimits keeps a member from occupying the replicas through the endpoints of the records. It is safe for concurrent use.
type rateLimits struct {
	// limiters maps an identity.Identity without a name to a *rate.Limiter.
	limiters sync.Map
}

// waitForQuota returns once the caller of request may have recordCount records processed. The federation's nodes have no limit.
func (l *rateLimits) waitForQuota(request *http.Request, recordCount int) error {
	caller := httpapi.GetCaller(request)
	if caller.Role != "" && caller.IsFederation() {
		return nil
	}
	limiter, _ := l.limiters.LoadOrStore(identity.Identity{ASN: caller.ASN, Role: caller.Role},
		rate.NewLimiter(recordsPerSecond, recordsPerSecond))
	if err := limiter.(*rate.Limiter).WaitN(request.Context(), max(recordCount, minRequestRecordCount)); err != nil {
		return httpapi.Errorf(http.StatusTooManyRequests, "%w", err)
	}
	return nil
}

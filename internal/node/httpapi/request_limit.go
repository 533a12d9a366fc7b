package httpapi

import (
	"net/http"
	"sync"

	"golang.org/x/sync/semaphore"

	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// maxBodyBytesInProgress limits the request bodies of one role of one member, so that its other roles can still revoke.
	maxBodyBytesInProgress = 96 << 20
	// A body counts with a size between these. A route that accepts a larger one limits their number itself.
	minCountedBodyBytes = 16 << 10
	maxCountedBodyBytes = 8 << 20
)

// requestLimiter bounds the memory that a member's concurrent requests hold. It is safe for concurrent use.
type requestLimiter struct {
	// budgets maps an identity.Identity without its name to a *semaphore.Weighted.
	budgets sync.Map
}

// admitRequest returns the function to call when request, which has a body, has ended, or an error with status 503.
func (l *requestLimiter) admitRequest(request *http.Request, caller identity.Identity) (release func(), err error) {
	if caller.ASN == identity.FederationASN {
		return func() {}, nil
	}
	byteCount := min(max(request.ContentLength, minCountedBodyBytes), maxCountedBodyBytes)
	if request.ContentLength < 0 {
		byteCount = maxCountedBodyBytes
	}
	stored, _ := l.budgets.LoadOrStore(identity.Identity{ASN: caller.ASN, Role: caller.Role}, semaphore.NewWeighted(maxBodyBytesInProgress))
	budget := stored.(*semaphore.Weighted)
	if !budget.TryAcquire(byteCount) {
		return nil, Errorf(http.StatusServiceUnavailable, "the requests in progress of role %s of AS%d exceed the limit of %d bytes",
			caller.Role, caller.ASN, maxBodyBytesInProgress)
	}
	return func() { budget.Release(byteCount) }, nil
}

package report

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// overdueDelay is how long a request may outlast its long-poll before it counts as overdue. It is below a client's hedge delay.
const overdueDelay = time.Second

var errOverdue = &httpapi.Error{
	Status: http.StatusServiceUnavailable, Message: "the leader is overloaded: this caller has an overdue request", IsOverloaded: true,
}

type requestSource struct {
	caller identity.Identity
	path   string
}

// requestTracker keeps an overloaded leader's backlog at about one request per caller and path. A client repeats a slow request
// through every replica, and the leader never learns that it has given one up. Without the bound, the leader ends up
// serving only abandoned requests. See journal/where-the-time-goes.md.
type requestTracker struct {
	mutex sync.Mutex
	// overdueTimes has an element for each request in progress.
	overdueTimes map[requestSource][]time.Time
}

func (t *requestTracker) hasOverdueRequest(source requestSource) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.overdueTimes[source], time.Now().After)
}

// addRequest tracks a request that may be held for wait, until the caller calls removeRequest.
func (t *requestTracker) addRequest(source requestSource, wait time.Duration) (removeRequest func()) {
	overdueAt := time.Now().Add(min(max(wait, 0), maxWait) + overdueDelay)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.overdueTimes == nil {
		t.overdueTimes = map[requestSource][]time.Time{}
	}
	t.overdueTimes[source] = append(t.overdueTimes[source], overdueAt)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		times := t.overdueTimes[source]
		index := slices.Index(times, overdueAt)
		if t.overdueTimes[source] = slices.Delete(times, index, index+1); len(times) == 1 {
			delete(t.overdueTimes, source)
		}
	}
}

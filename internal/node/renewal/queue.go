package renewal

import (
	"bytes"
	"maps"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// These are the shares of each network and each key, so that none can displace another's requests.
	maxNetworkCount = 256
	maxKeyCount     = 8
	// entryTimeout ends an entry whose holder has stopped repeating the request, as it does once any replica has answered.
	entryTimeout = 10 * PollInterval
	// MaxBatchCount limits the requests that a CA gets at once.
	MaxBatchCount = 64
)

// Queue holds the requests that wait at one replica for their CAs, and the answers that wait for their holders.
// It is only in memory, because holders repeat their requests. Its zero value is empty, and it is safe for concurrent use.
type Queue struct {
	mutex sync.Mutex
	// entries is keyed by the issuer's ASN, and then by the request's signature.
	entries map[uint32]map[string]*queueEntry
	// submitted is nil unless it is being watched.
	submitted chan struct{}
}

type queueEntry struct {
	request    identity.RenewalRequest
	applicant  identity.Applicant
	answer     api.RenewalAnswer
	repeatedAt time.Time
}

// listEntries requires the mutex.
func (q *Queue) listEntries(issuerASN uint32) map[string]*queueEntry {
	entries := q.entries[issuerASN]
	maps.DeleteFunc(entries, func(_ string, entry *queueEntry) bool { return time.Since(entry.repeatedAt) > entryTimeout })
	if len(entries) == 0 {
		delete(q.entries, issuerASN)
		return nil
	}
	return entries
}

// Submit queues request, whose verification gave applicant, or returns its answer.
func (q *Queue) Submit(request identity.RenewalRequest, applicant identity.Applicant) (api.RenewalAnswer, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	issuerASN, key := applicant.GetIssuerASN(), string(request.Signature)
	entries := q.listEntries(issuerASN)
	if q.submitted != nil {
		close(q.submitted)
		q.submitted = nil
	}
	if entry := entries[key]; entry != nil {
		entry.repeatedAt = time.Now()
		return entry.answer, nil
	}
	var networkCount, keyCount int
	for _, entry := range entries {
		if entry.applicant.Identity.ASN == applicant.Identity.ASN {
			networkCount++
		}
		if bytes.Equal(entry.applicant.KeyDigest, applicant.KeyDigest) {
			keyCount++
		}
	}
	if networkCount >= maxNetworkCount || keyCount >= maxKeyCount {
		return api.RenewalAnswer{}, httpapi.Errorf(http.StatusTooManyRequests,
			"%d renewal requests of AS%d and %d of this key are queued; the limits are %d and %d",
			networkCount, applicant.Identity.ASN, keyCount, maxNetworkCount, maxKeyCount)
	}
	if q.entries == nil {
		q.entries = map[uint32]map[string]*queueEntry{}
	}
	if entries == nil {
		q.entries[issuerASN] = map[string]*queueEntry{}
	}
	q.entries[issuerASN][key] = &queueEntry{request: request, applicant: applicant, repeatedAt: time.Now()}
	return api.RenewalAnswer{}, nil
}

// WatchSubmissions returns a channel that closes at the next call of Submit.
func (q *Queue) WatchSubmissions() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.submitted == nil {
		q.submitted = make(chan struct{})
	}
	return q.submitted
}

// GetLatestSubmission returns when an unanswered request for the CA of issuerASN was last repeated, or the zero time.
func (q *Queue) GetLatestSubmission(issuerASN uint32) (latest time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range q.listEntries(issuerASN) {
		if entry.answer.IsPending() {
			latest = clock.SelectLater(latest, entry.repeatedAt)
		}
	}
	return latest
}

// ListPending returns up to MaxBatchCount of the unanswered requests for the CA of issuerASN, in no fixed order.
func (q *Queue) ListPending(issuerASN uint32) (requests []identity.RenewalRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range q.listEntries(issuerASN) {
		if entry.answer.IsPending() && len(requests) < MaxBatchCount {
			requests = append(requests, entry.request)
		}
	}
	return requests
}

// StoreAnswers takes the answers of the CA of issuerASN.
func (q *Queue) StoreAnswers(issuerASN uint32, answers []api.RenewalAnswer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entries := q.listEntries(issuerASN)
	for _, answer := range answers {
		if entry := entries[string(answer.RequestSignature)]; entry != nil &&
			len(answer.ChainPEM)+len(answer.Error) <= identity.MaxRenewalBytes/2 {
			entry.answer = api.RenewalAnswer{ChainPEM: answer.ChainPEM, Error: answer.Error}
		}
	}
}

package inventory

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	requestLogName = "requests.jsonl"
	// minSlowRequestDuration is below the audit's shortest settle time.
	minSlowRequestDuration = 5 * time.Second
)

// RequestRecord is one line of the request log: a command that the lab's clients were about to send
// to a node. The node may have refused it or never received it.
type RequestRecord struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	// EndedAt is set in a second record of a slow request to api.PathOriginate: when the node answered or the client stopped waiting.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// Node is a node ID.
	Node string `json:"node"`
	Path string `json:"path"`
	// Originations and Rollover are the bodies of api.PathOriginate and api.PathRollovers.
	Originations []api.Origination    `json:"originations,omitempty"`
	Rollover     *api.RolloverRequest `json:"rollover,omitempty"`
	// RevokedSKI is set, without Node, for a revocation that goes to the replicas and so can precede its CA's event.
	RevokedSKI model.SKI `json:"revoked_ski,omitzero"`
	// IsRefusal means that the replicas have refused the preceding revocation of RevokedSKI.
	IsRefusal bool `json:"refusal,omitempty"`
}

// ReadRequests returns the request log in the order of writing, without the revocations that the replicas have refused.
func (m *Inventory) ReadRequests() (requests []RequestRecord, err error) {
	records, err := ReadLines(m.ResolvePath(requestLogName), Version, func(record *RequestRecord) int { return record.Version })
	for _, record := range records {
		if !record.IsRefusal {
			requests = append(requests, record)
			continue
		}
		for index, request := range slices.Backward(requests) {
			if request.RevokedSKI == record.RevokedSKI {
				requests = slices.Delete(requests, index, index+1)
				break
			}
		}
	}
	return requests, err
}

// RecordRevocation appends the request to revoke the key ski at the replicas or, if isRefusal is true, their refusal.
func (m *Inventory) RecordRevocation(ski model.SKI, isRefusal bool) error {
	return m.appendLine(requestLogName,
		RequestRecord{Version: Version, Time: time.Now(), Path: revocation.PathRequest, RevokedSKI: ski, IsRefusal: isRefusal})
}

// requestRecorder is an http.RoundTripper that appends each command to the request log before it
// sends it. It syncs the log in the background, so that the disk does not add to a command's latency.
type requestRecorder struct {
	inventory      *Inventory
	next           http.RoundTripper
	nodesByAddress map[string]*Node

	isDirty   atomic.Bool
	syncMutex sync.Mutex
}

// recordRequests makes client, the operator client of network asn, write the request log.
func (m *Inventory) recordRequests(asn uint32, client *httpapi.Client) *httpapi.Client {
	recorder := &requestRecorder{inventory: m, next: client.HTTP.Transport, nodesByAddress: map[string]*Node{}}
	for _, node := range m.FilterNodes(func(node *Node) bool { return node.ASN == asn }) {
		recorder.nodesByAddress[node.APIAddress] = node
	}
	client.HTTP.Transport = recorder
	return client
}

// RoundTrip implements http.RoundTripper.
func (r *requestRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	node := r.nodesByAddress[request.URL.Host]
	if node == nil || request.Method == http.MethodGet || request.URL.Path == api.PathRecordAll {
		return r.next.RoundTrip(request)
	}
	record := RequestRecord{Version: Version, Time: time.Now(), Node: node.ID, Path: request.URL.Path}
	if err := r.appendRequest(record, request); err != nil {
		if request.Body != nil {
			err = errors.Join(err, request.Body.Close())
		}
		return nil, err
	}
	response, err := r.next.RoundTrip(request)
	if record.EndedAt = time.Now(); record.Path == api.PathOriginate && record.EndedAt.Sub(record.Time) >= minSlowRequestDuration {
		if err := r.appendRequest(record, request); err != nil {
			slog.Warn("the lab's request log lacks the end of a slow request", "error", err)
		}
	}
	return response, err
}

// appendRequest completes record with the body of request.
func (r *requestRecorder) appendRequest(record RequestRecord, request *http.Request) error {
	target := map[string]any{api.PathOriginate: &record.Originations, api.PathRollovers: &record.Rollover}[record.Path]
	if target != nil && request.GetBody != nil {
		body, err := request.GetBody()
		if err != nil {
			return err
		}
		_ = json.NewDecoder(body).Decode(target) // The node refuses a malformed body.
	}
	err := r.inventory.appendLine(requestLogName, record)
	if err == nil && !r.isDirty.Swap(true) {
		go r.syncLog()
	}
	return err
}

func (r *requestRecorder) syncLog() {
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	if r.isDirty.Swap(false) {
		if err := r.inventory.syncFile(requestLogName); err != nil {
			slog.Warn("the lab's request log is not durable", "error", err)
		}
	}
}

// CloseIdleConnections is called by http.Client. It returns once the request log is durable.
func (r *requestRecorder) CloseIdleConnections() {
	r.syncLog()
	(&http.Client{Transport: r.next}).CloseIdleConnections()
}

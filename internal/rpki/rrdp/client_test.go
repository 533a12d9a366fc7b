package rrdp

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const crlURI = "rsync://host/repo/as1/ca.crl"

// scriptedRepository answers each request, on any of its replicas, with the next scripted response.
type scriptedRepository struct {
	t          *testing.T
	federation *identitytest.Federation
	client     *Client
	responses  chan scriptedResponse
	// trickleFinished is set once a trickled body has been sent completely.
	trickleFinished atomic.Bool
}

type scriptedResponse struct {
	attestation model.Attestation
	historyHash string
	body        []byte
	isTrickled  bool
}

// startRepository returns a repository whose client has mirrored serial 5.
func startRepository(t *testing.T, replicaCount int) *scriptedRepository {
	r := &scriptedRepository{t: t, federation: identitytest.NewFederation(t), responses: make(chan scriptedResponse, 4)}
	var addresses []string
	for range replicaCount {
		server := httptest.NewUnstartedServer(r)
		server.Listener = tls.NewListener(server.Listener,
			r.federation.IssueCredentials(0, identity.RoleRepo, "replica").NewServerConfig(false))
		server.Start()
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	r.client = NewClient(r.federation.IssueCredentials(1, identity.RoleCache, "cache"), addresses, 30*time.Second)
	r.responses <- r.newResponse(identity.RoleRepo, 5, "", "initial")
	r.requireCRL("initial")
	return r
}

// newResponse returns a delta that replaces oldCRL, or a snapshot if oldCRL is empty.
func (r *scriptedRepository) newResponse(signer identity.Role, serial uint64, oldCRL, newCRL string) scriptedResponse {
	position := model.Position{Epoch: 1, Serial: serial}
	change := publication.Change{URI: crlURI, Content: []byte(newCRL)}
	if oldCRL != "" {
		change.OldHash = publication.HashObject([]byte(oldCRL))
	}
	signature, chain, err := r.federation.IssueCredentials(0, signer, "signer").Sign(position.AppendSignedBytes(nil))
	if err != nil {
		r.t.Fatal(err)
	}
	body := encodeDocument(r.t, &Document{IsSnapshot: oldCRL == "", SessionID: "session", Serial: serial,
		Changes: []publication.Change{change}})
	return scriptedResponse{attestation: model.Attestation{Position: position, Signature: signature, Chain: chain}, historyHash: newCRL,
		body: body}
}

func (r *scriptedRepository) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var response scriptedResponse
	select {
	case response = <-r.responses:
	case <-request.Context().Done():
		return
	}
	attestation, _ := json.Marshal(response.attestation)
	writer.Header().Set(HeaderAttestation, string(attestation))
	writer.Header().Set(HeaderHistoryHash, response.historyHash)
	if !response.isTrickled {
		_, _ = writer.Write(response.body)
		return
	}
	for index := range response.body {
		_, _ = writer.Write(response.body[index : index+1])
		writer.(http.Flusher).Flush()
		select {
		case <-time.After(200 * time.Millisecond):
		case <-request.Context().Done():
			return
		}
	}
	r.trickleFinished.Store(true)
}

func (r *scriptedRepository) requireCRL(expected string) *Update {
	r.t.Helper()
	update, err := r.client.Sync(r.t.Context())
	if actual := string(r.client.GetObjects()[crlURI]); err != nil || actual != expected {
		r.t.Fatalf("CRL is %q with error %v, expected %q", actual, err, expected)
	}
	return update
}

func (r *scriptedRepository) requireRejected(response scriptedResponse) {
	r.t.Helper()
	expected := r.client.cursor
	r.responses <- response
	if _, err := r.client.Sync(r.t.Context()); err == nil || r.client.cursor != expected ||
		string(r.client.GetObjects()[crlURI]) != "initial" {
		r.t.Fatalf("cursor is %+v with error %v, expected an error and an unchanged mirror", r.client.cursor, err)
	}
}

func TestClientRejectsOlderPosition(t *testing.T) {
	r := startRepository(t, 1)
	r.requireRejected(r.newResponse(identity.RoleRepo, 4, "", "older"))
}

func TestClientRejectsInvalidAttestation(t *testing.T) {
	r := startRepository(t, 1)
	r.requireRejected(r.newResponse(identity.RoleCache, 6, "", "other signer"))
	response := r.newResponse(identity.RoleRepo, 6, "", "other epoch")
	response.attestation.Position.Epoch++
	r.requireRejected(response)
}

func TestMutatedDeltaLoadsSnapshot(t *testing.T) {
	for serial, oldCRL := range map[uint64]string{5: "initial", 6: "never mirrored"} {
		r := startRepository(t, 1)
		r.responses <- r.newResponse(identity.RoleRepo, serial, oldCRL, "mutated")
		r.responses <- r.newResponse(identity.RoleRepo, serial, "", "from snapshot")
		if update := r.requireCRL("from snapshot"); !update.FromSnapshot || len(update.Changes) != 1 {
			t.Errorf("update is %+v, expected one change from a snapshot", update)
		}
	}
}

func TestTruncatedRevocationIsAppliedByNextSync(t *testing.T) {
	r := startRepository(t, 1)
	complete := r.newResponse(identity.RoleRepo, 6, "initial", "revocation")
	truncated := complete
	truncated.body = complete.body[:len(complete.body)-len("</delta>\n")]
	r.requireRejected(truncated)
	r.responses <- complete
	r.requireCRL("revocation")
}

func TestTricklingReplicaDoesNotDelayRevocation(t *testing.T) {
	r := startRepository(t, 2)
	complete := r.newResponse(identity.RoleRepo, 6, "initial", "revocation")
	trickled := complete
	trickled.isTrickled = true
	r.responses <- trickled
	r.responses <- complete
	r.requireCRL("revocation")
	if r.trickleFinished.Load() || len(r.responses) > 0 {
		t.Error("the client has waited for the trickling replica")
	}
}

func TestTrustUpdateThatKeepsArrivingOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	federation := identitytest.NewFederation(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		for range 35 {
			_, _ = writer.Write(bytes.Repeat([]byte(" "), 128<<10))
			time.Sleep(100 * time.Millisecond)
		}
		_ = json.NewEncoder(writer).Encode(api.Trust{Hash: "new"})
	}))
	server.Listener = tls.NewListener(server.Listener, federation.IssueCredentials(0, identity.RoleRepo, "replica").NewServerConfig(false))
	server.Start()
	defer server.Close()
	client := NewClient(federation.IssueCredentials(1, identity.RoleCache, "cache"), []string{server.Listener.Addr().String()}, time.Second)
	_, err := failover.Call(t.Context(), client.replicas, 0, func(ctx context.Context, attempt failover.Attempt) (*api.Trust, error) {
		return client.fetchTrust(ctx, attempt, "new")
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRestoredMirrorIsReportedOnlyWithTheNextRead(t *testing.T) {
	const otherURI = "rsync://host/repo/as1/other.roa"
	for _, isRolledBack := range []bool{false, true} {
		r := startRepository(t, 1)
		mirror := r.client.GetMirror()
		mirror.Objects[otherURI] = []byte("other")
		r.client.RestoreMirror(mirror)
		expected := []publication.Change{{URI: crlURI, Content: []byte("next")}, {URI: otherURI, Content: []byte("other")}}
		if isRolledBack {
			r.responses <- r.newResponse(identity.RoleRepo, 4, "", "next")
			expected = []publication.Change{{URI: otherURI, OldHash: publication.HashObject([]byte("other"))}, expected[0]}
		} else {
			r.responses <- r.newResponse(identity.RoleRepo, 6, "initial", "next")
		}
		if update := r.requireCRL("next"); !reflect.DeepEqual(update.Changes, expected) {
			t.Errorf("changes are %+v, expected %+v", update.Changes, expected)
		}
		r.responses <- r.newResponse(identity.RoleRepo, 3, "", "older")
		if _, err := r.client.Sync(t.Context()); err == nil {
			t.Error("a later read accepted an older position")
		}
	}
}

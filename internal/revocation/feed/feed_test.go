package feed

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
)

// emptyHolder has no record, and expects none.
type emptyHolder struct{ Holder }

func (emptyHolder) GetLog() *revocation.Log            { return &revocation.Log{} }
func (emptyHolder) AdmitRequests([]*revocation.Record) {}

// A replica without a leader may be cut off since its start, so that no other has corrected its clock.
func TestReaderFollowsOnlyTheClockOfAReplicaWithALeader(t *testing.T) {
	const clockOffset = -5 * time.Hour
	reader := NewReader(&httpapi.Client{}, Verifier{}, emptyHolder{})
	readPage := func(position model.Position, offset time.Duration) {
		replica := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			assert.NoError(t, json.NewEncoder(writer).Encode(revocation.Page{Position: position, Time: time.Now().Add(offset)}))
		}))
		defer replica.Close()
		reader.client.HTTP = replica.Client()
		_, err := reader.ReadChanges(t.Context(), replica.URL, 0)
		require.NoError(t, err)
	}
	assert.Zero(t, reader.GetRepositoryTime(), "the cache's own clock may be wrong")
	readPage(model.Position{Epoch: 1, Serial: 1}, clockOffset)
	assert.WithinDuration(t, time.Now().Add(clockOffset), reader.GetRepositoryTime(), time.Hour)
	readPage(model.Position{}, -clockOffset)
	assert.WithinDuration(t, time.Now().Add(clockOffset), reader.GetRepositoryTime(), time.Hour)
}

func TestReadAllRecordsRequiresAnIntactReplicaAndNoUnsignedRecord(t *testing.T) {
	readPage := func(page revocation.Page) error {
		replica := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var response any = page
			if request.URL.Path == revocation.PathBatch {
				response = revocation.Batch{}
			}
			assert.NoError(t, json.NewEncoder(writer).Encode(response))
		}))
		defer replica.Close()
		verifier := Verifier{ReplicaCount: 5}
		return NewReader(&httpapi.Client{HTTP: replica.Client()}, verifier, emptyHolder{}).ReadAllRecords(t.Context(), replica.URL)
	}
	now := revocation.TruncateTime(time.Now())
	records := revocation.AppendRecords(nil, []*revocation.Record{
		{KeyID: model.KeyID{ASN: 1}, Cause: revocation.CauseEmergency, RevokedAt: now, ExpiresAt: now.Add(time.Hour)}})
	require.NoError(t, readPage(revocation.Page{IsIntact: true}))
	require.ErrorContains(t, readPage(revocation.Page{}), "original disk")
	require.ErrorContains(t, readPage(revocation.Page{IsIntact: true, Records: records}), "lack the signature")
}

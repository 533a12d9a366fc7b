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

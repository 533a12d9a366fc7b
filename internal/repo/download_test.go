package repo

import (
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// slowResponse is a response on a link of 1,000 bytes per second.
type slowResponse struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *slowResponse) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *slowResponse) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Millisecond)
	if time.Now().After(r.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return r.ResponseRecorder.Write(data)
}

func TestOnlyAnAnonymousDownloadTimesOutWhileItProgresses(t *testing.T) {
	document := &rrdp.Document{IsSnapshot: true, SessionID: "9df4b597-af9e-4dca-bdda-719cce2c4e28", Serial: 1}
	for range 1000 {
		document.Changes = append(document.Changes, publication.Change{URI: "rsync://localhost/a.roa", Content: make([]byte, 1000)})
	}
	for _, isAuthenticated := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			response := &slowResponse{ResponseRecorder: httptest.NewRecorder()}
			writeDocument(response, document, isAuthenticated)
			require.Equal(t, isAuthenticated, response.Body.Len() > 1_000_000)
		})
	}
}

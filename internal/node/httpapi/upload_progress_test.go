package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestServerReportsTheProgressOfASlowUploadOnlyOnRequest(t *testing.T) {
	const blockCount = 9
	credentials := identitytest.NewFederation(t).IssueCredentials(1, identity.RoleCA, "ca")
	mux, address := startServer(t, credentials)
	HandleQuery(mux, "POST /upload", AllowPublic, func(request *http.Request) (hasHeader bool, err error) {
		for index := 0; index < blockCount && err == nil; index++ {
			time.Sleep(minProgressInterval)
			_, err = io.CopyN(io.Discard, request.Body, progressBytes)
		}
		return request.Header.Get(headerProgress) != "", err
	})
	client, body := NewClient(credentials, identity.AcceptAny), make([]byte, blockCount*progressBytes)
	defer client.Close()
	var reportCount atomic.Int64
	var hasHeader bool
	ctx := WithUploadObserver(t.Context(), func() { reportCount.Add(1) })
	require.NoError(t, client.Post(ctx, address+"/upload", bytes.NewReader(body), &hasHeader))
	require.EqualValues(t, blockCount-1, reportCount.Load())
	require.NoError(t, client.Post(t.Context(), address+"/upload", bytes.NewReader(body), &hasHeader))
	require.False(t, hasHeader)
}

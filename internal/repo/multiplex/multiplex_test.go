package multiplex

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func dialServer(t *testing.T, checkPeer func() error, answer func(context.Context, Message) Message) *Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		Serve(writer, request, time.Minute, checkPeer, answer)
	}))
	t.Cleanup(server.Close) // It waits for Serve.
	return Dial(t.Context(), time.Minute, func(ctx context.Context, body io.Reader) (io.ReadCloser, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, body)
		response, err := server.Client().Do(request) //nolint:bodyclose // The client closes it.
		if err != nil {
			return nil, err
		}
		return response.Body, nil
	})
}

func TestHeldRequestsDelayNoOtherAndGetTheirOwnResponses(t *testing.T) {
	const requestCount = 1000
	var arrivals, calls sync.WaitGroup
	arrivals.Add(requestCount)
	client := dialServer(t, func() error { return nil }, func(_ context.Context, request Message) Message {
		arrivals.Done()
		arrivals.Wait()
		return request
	})
	for index := range requestCount {
		calls.Go(func() {
			request := Message{fmt.Sprint(index), bytes.Repeat([]byte{byte(index)}, 10*index)}
			response, err := client.Call(t.Context(), uint32(index), request)
			assert.NoError(t, err)
			assert.Equal(t, request, response)
		})
	}
	calls.Wait()
}

func TestAbandonedRequestsOfOneOwnerExcludeNoOther(t *testing.T) {
	arrivals, released := make(chan struct{}, maxPendingCount), make(chan struct{})
	client := dialServer(t, func() error { return nil }, func(ctx context.Context, request Message) Message {
		if request.Label == "held" {
			arrivals <- struct{}{}
			select {
			case <-released:
			case <-ctx.Done():
			}
		}
		return request
	})
	ctx, abandon := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range MaxPendingPerOwner {
		calls.Go(func() { _, _ = client.Call(ctx, 1, Message{Label: "held"}) })
		<-arrivals
	}
	abandon()
	calls.Wait()
	_, err := client.Call(t.Context(), 1, Message{})
	require.ErrorIs(t, err, ErrFull)
	_, err = client.Call(t.Context(), 2, Message{})
	require.NoError(t, err)
	close(released)
	require.Eventually(t, func() bool {
		_, err := client.Call(t.Context(), 1, Message{})
		return err == nil
	}, time.Minute, time.Millisecond)
}

func TestRefusedPeerGetsNoFurtherAnswer(t *testing.T) {
	var isRefused atomic.Bool
	client := dialServer(t, func() error {
		if isRefused.Load() {
			return errors.New("revoked")
		}
		return nil
	}, func(_ context.Context, request Message) Message { return request })
	_, err := client.Call(t.Context(), 0, Message{})
	require.NoError(t, err)
	isRefused.Store(true)
	_, err = client.Call(t.Context(), 0, Message{})
	require.Error(t, err)
	require.True(t, client.HasEnded())
}

func TestSilentStreamFailsItsCalls(t *testing.T) {
	client := Dial(t.Context(), 10*time.Millisecond, func(ctx context.Context, _ io.Reader) (io.ReadCloser, error) {
		input, output := io.Pipe()
		context.AfterFunc(ctx, func() { _ = output.Close() })
		return input, nil
	})
	_, err := client.Call(t.Context(), 0, Message{})
	require.ErrorContains(t, err, "silent")
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x02abc"))
	f.Fuzz(func(t *testing.T, data []byte) {
		received, err := readFrame(bytes.NewReader(data))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		writer := bufio.NewWriter(&encoded)
		writeFrame(writer, received)
		require.NoError(t, writer.Flush())
		require.True(t, bytes.HasPrefix(data, encoded.Bytes()))
	})
}

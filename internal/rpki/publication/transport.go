package publication

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// StatusWrongClock is the HTTP status with which a replica refuses objects that are premature or expired by its clock.
const StatusWrongClock = http.StatusUnprocessableEntity

// ReadMessage reads a body of at most MaxMessageBytes.
func ReadMessage(body io.Reader) ([]byte, error) {
	return io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(body), MaxMessageBytes))
}

// replicaResponse is a successful response.
type replicaResponse struct {
	header     http.Header
	connection *tls.ConnectionState
	body       []byte
}

// sendRequest sends one request, with the lease, to one replica.
func (c *Client) sendRequest(
	ctx context.Context, attempt failover.Attempt, method, path, contentType string, content []byte,
) (replicaResponse, error) {
	request, err := http.NewRequestWithContext(attempt.TrackUpload(ctx), method, attempt.BaseURL+path, bytes.NewReader(content))
	if err != nil {
		return replicaResponse{}, err
	}
	request.Header.Set("Content-Type", contentType)
	if lease := c.lease.Load(); lease != nil {
		header, _ := json.Marshal(lease) // A LeaseID holds only numbers.
		request.Header.Set(api.HeaderLease, string(header))
	}
	response, err := c.http.HTTP.Do(request)
	if err != nil {
		return replicaResponse{}, err
	}
	defer func() { _ = response.Body.Close() }()
	c.sampleClock(response.Header)
	body, err := ReadMessage(attempt.TrackProgress(response.Body))
	if response.StatusCode == http.StatusConflict {
		notify.Send(c.conflicts)
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = parseFailure(response.StatusCode, body)
	}
	return replicaResponse{response.Header, response.TLS, body}, err
}

func parseFailure(status int, body []byte) error {
	failure := &httpapi.Error{Status: status}
	if json.Unmarshal(body, failure) != nil || failure.Message == "" {
		failure.Message = fmt.Sprintf("HTTP %d: %.300s", status, bytes.TrimSpace(body))
	}
	if status == http.StatusTooManyRequests || status == http.StatusTooEarly { // Every replica would answer the same.
		return failover.MarkFinal(failure)
	}
	return failure
}

// exchangeJSON sends input, unless it is nil, to one replica and decodes the response.
func exchangeJSON[Output any](
	ctx context.Context, c *Client, attempt failover.Attempt, method, path string, input any,
) (output Output, err error) {
	var content []byte
	if input != nil {
		content, err = json.Marshal(input)
		if err != nil {
			return output, err
		}
	}
	response, err := c.sendRequest(ctx, attempt, method, path, "application/json", content)
	if err == nil {
		err = json.Unmarshal(response.body, &output)
	}
	return output, err
}

// callJSON is exchangeJSON with failover.
func callJSON[Output any](ctx context.Context, c *Client, method, path string, input any) (Output, error) {
	return callReplicas(ctx, c, 0, func(ctx context.Context, attempt failover.Attempt) (Output, error) {
		return exchangeJSON[Output](ctx, c, attempt, method, path, input)
	})
}

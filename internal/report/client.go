package report

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/httpapi"
)

// Client calls the repository's report endpoints. It stays with one replica until that fails.
// It is safe for concurrent use.
type Client struct {
	http         *httpapi.Client
	replicas     []string
	timeout      time.Duration
	replicaIndex atomic.Int64
}

// NewClient returns a client of the replicas, each "host:port" or "https://host:port".
func NewClient(httpClient *http.Client, replicas []string, cycle time.Duration) *Client {
	return &Client{
		http:     &httpapi.Client{HTTP: httpClient},
		replicas: replicas,
		timeout:  min(max(cycle/4, time.Second), 10*time.Second),
	}
}

// QueryGates registers the request's probes and returns the evidence for each of its gates.
func (c *Client) QueryGates(ctx context.Context, request GateRequest) (GateResponse, error) {
	response, err := postWithFailover[GateResponse](ctx, c, pathGates, request, request.Wait)
	if err == nil && len(response.Evidence) != len(request.Gates) {
		err = fmt.Errorf("response has evidence for %d gates, expected %d", len(response.Evidence), len(request.Gates))
	}
	return response, err
}

// postWithFailover tries each replica once. The server may hold the request for wait.
func postWithFailover[Response any](ctx context.Context, c *Client, path string, request any, wait time.Duration) (Response, error) {
	err := errors.New("no repository replica is configured")
	for range c.replicas {
		index := c.replicaIndex.Load()
		var response Response
		attemptContext, cancel := context.WithTimeout(ctx, wait+c.timeout)
		err = c.http.Post(attemptContext, strings.TrimSuffix(c.replicas[index], "/")+path, request, &response)
		cancel()
		if err == nil || ctx.Err() != nil {
			return response, err
		}
		c.replicaIndex.CompareAndSwap(index, (index+1)%int64(len(c.replicas)))
	}
	return *new(Response), err
}

package report

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// Client calls the repository's report endpoints, with failover. It is safe for concurrent use.
type Client struct {
	http     *httpapi.Client
	replicas *failover.Group
}

// NewClient returns a client of the replicas, each "host:port" or "https://host:port".
func NewClient(httpClient *http.Client, replicas []string, cycle time.Duration) *Client {
	return &Client{http: &httpapi.Client{HTTP: httpClient}, replicas: failover.NewGroup(replicas, cycle)}
}

// QueryGates registers the request's probes and returns the evidence for each of its gates.
func (c *Client) QueryGates(ctx context.Context, request GateRequest) (GateResponse, error) {
	response, err := postWithFailover[GateResponse](ctx, c, pathGates, request, request.Wait)
	if err == nil && len(response.Evidence) != len(request.Gates) {
		err = fmt.Errorf("response has evidence for %d gates, expected %d", len(response.Evidence), len(request.Gates))
	}
	if err == nil {
		response.convertDeadlines(time.Now())
	}
	return response, err
}

// convertDeadlines converts the blocking routers' deadlines from the leader's service clock to the caller's clock.
func (r *GateResponse) convertDeadlines(now time.Time) {
	for _, evidence := range r.Evidence {
		for index := range evidence.BlockingRouters {
			if deadline := &evidence.BlockingRouters[index].WaitEndsAt; !deadline.IsZero() {
				*deadline = now.Add(deadline.Sub(r.Clock.MeasuredAt)).Round(0)
			}
		}
	}
}

// postWithFailover sends a request that the server may hold for wait.
func postWithFailover[Response any](ctx context.Context, c *Client, path string, request any, wait time.Duration) (Response, error) {
	return failover.Call(ctx, c.replicas, wait, func(ctx context.Context, attempt failover.Attempt) (response Response, err error) {
		err = c.http.Post(ctx, attempt.BaseURL+path, request, &response)
		return response, err
	})
}

package publication

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// uploadTimePerByte extends the hedge delay of a large query, as for a link of 1 MB/s.
const uploadTimePerByte = time.Microsecond

// Client writes the publication point and roster of the CA that holds its credentials.
// Every call fails over across the replicas and has a timeout. It is safe for concurrent use.
type Client struct {
	credentials *identity.Credentials
	http        *httpapi.Client
	replicas    *failover.Group
}

// NewClient returns a client of replicas, each "host:port" or "https://host:port".
func NewClient(credentials *identity.Credentials, replicas []string, cycle time.Duration) *Client {
	return &Client{
		credentials: credentials,
		http:        httpapi.NewClient(credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo)),
		replicas:    failover.NewGroup(replicas, cycle),
	}
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.Close() }

// Publish applies changes atomically and returns a position at which they are in effect on a
// majority of disks. Repeating changes that are in effect succeeds. A *RefusalError is definite;
// after any other error the changes may still take effect.
func (c *Client) Publish(ctx context.Context, changes []Change) (model.Position, error) {
	result, err := c.sendQuery(ctx, Query{Changes: changes})
	if err == nil && result.reply.Hashes != nil {
		err = errors.New("reply has no success element")
	}
	return result.position, err
}

// List returns the hash of each of the caller's objects by URI, from a quorum-confirmed read.
func (c *Client) List(ctx context.Context) (map[string]string, model.Position, error) {
	result, err := c.sendQuery(ctx, Query{List: true})
	return result.reply.Hashes, result.position, err
}

// ReadBack returns the caller's objects by URI, from a quorum-confirmed read.
func (c *Client) ReadBack(ctx context.Context) (map[string][]byte, model.Position, error) {
	point, err := failover.Call(ctx, c.replicas, 0, func(ctx context.Context, attempt failover.Attempt) (point api.PublicationPoint, err error) {
		body, err := c.http.Stream(ctx, http.MethodGet, attempt.BaseURL+api.PathPublication, nil)
		if err != nil {
			return point, err
		}
		defer func() { _ = body.Close() }()
		document, err := ReadMessage(attempt.TrackProgress(body))
		if err == nil {
			err = json.Unmarshal(document, &point)
		}
		return point, err
	})
	return point.Objects, point.Position, err
}

// PutRoster replaces the caller's enrolled routers.
func (c *Client) PutRoster(ctx context.Context, routers []api.EnrolledRouter) error {
	_, err := failover.Call(ctx, c.replicas, 0, func(ctx context.Context, attempt failover.Attempt) (roster api.Roster, err error) {
		// The version keeps a delayed request from overwriting a later roster.
		if err := c.http.Get(ctx, attempt.BaseURL+api.PathRoster, &roster); err != nil {
			return roster, err
		}
		roster.Routers = routers
		return roster, c.http.Do(ctx, http.MethodPut, attempt.BaseURL+api.PathRoster, roster, nil)
	})
	return err
}

// ReadMessage reads a body of at most MaxMessageBytes.
func ReadMessage(body io.Reader) ([]byte, error) {
	return io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(body), MaxMessageBytes))
}

type queryResult struct {
	reply    Reply
	position model.Position
}

func (c *Client) sendQuery(ctx context.Context, query Query) (queryResult, error) {
	document, err := EncodeQuery(query)
	if err != nil {
		return queryResult{}, err
	}
	message, err := SignDocument(c.credentials, document)
	if err != nil {
		return queryResult{}, err
	}
	uploadTime := time.Duration(len(message)) * uploadTimePerByte
	var attemptCount atomic.Int32
	result, err := failover.Call(ctx, c.replicas, uploadTime, func(ctx context.Context, attempt failover.Attempt) (queryResult, error) {
		attemptCount.Add(1)
		return c.postMessage(ctx, attempt, message)
	})
	if refusal := result.reply.Refusal; refusal != nil && attemptCount.Load() > 1 {
		return queryResult{}, fmt.Errorf("%s; the outcome on another replica is unknown", refusal.Error())
	} else if refusal != nil {
		return queryResult{}, refusal
	}
	return result, err
}

func (c *Client) postMessage(ctx context.Context, attempt failover.Attempt, message []byte) (result queryResult, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, attempt.BaseURL+api.PathPublication, bytes.NewReader(message))
	if err != nil {
		return result, err
	}
	request.Header.Set("Content-Type", ContentType)
	response, err := c.http.HTTP.Do(request)
	if err != nil {
		return result, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := ReadMessage(attempt.TrackProgress(response.Body))
	if err != nil {
		return result, err
	}
	if response.StatusCode != http.StatusOK {
		return result, httpapi.Errorf(response.StatusCode, "HTTP %d: %.300s", response.StatusCode, bytes.TrimSpace(body))
	}
	document, err := VerifyDocument(body, response.TLS)
	if errors.Is(err, ErrSignerMismatch) {
		c.http.Close()
	}
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal([]byte(response.Header.Get(api.HeaderPosition)), &result.position); err != nil {
		return result, fmt.Errorf("header %s: %w", api.HeaderPosition, err)
	}
	result.reply, err = DecodeReply(document)
	if refusal := result.reply.Refusal; refusal != nil && refusal.Code == CodeBadCMSSignature {
		// The connection may predate a certificate renewal, so the next attempt uses a new one.
		c.http.Close()
		return result, errors.New(refusal.Error())
	}
	return result, err
}

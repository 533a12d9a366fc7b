package publication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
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

// Client writes the publication point and router list of the CA that holds its credentials.
// Every call fails over across the replicas and has a timeout. It is safe for concurrent use.
type Client struct {
	// Watch is nil unless the client is a result of Watch.NewClient.
	Watch *MemberWatch
	// logChanged and ledgerChanged belong to the one goroutine that long-polls each.
	logChanged, ledgerChanged <-chan struct{}

	credentials *identity.Credentials
	http        *httpapi.Client
	replicas    *failover.Group
	// lease is nil for a client that writes without one.
	lease           atomic.Pointer[api.LeaseID]
	conflicts       chan struct{}
	renewalRequests chan struct{}
	recordSequence  atomic.Uint64
	clock           *atomic.Pointer[clockSample]
}

// NewClient returns a client of replicas, each "host:port" or "https://host:port".
func NewClient(credentials *identity.Credentials, replicas []string, cycle time.Duration) *Client {
	return newClient(credentials, failover.NewGroup(replicas, cycle), new(atomic.Pointer[clockSample]))
}

func newClient(credentials *identity.Credentials, replicas *failover.Group, clock *atomic.Pointer[clockSample]) *Client {
	return &Client{
		credentials:     credentials,
		renewalRequests: make(chan struct{}, 1),
		conflicts:       make(chan struct{}, 1),
		http:            httpapi.NewClient(credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo)),
		replicas:        replicas,
		clock:           clock,
	}
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.http.Close()
	c.Watch.close()
}

// Publish applies changes atomically and returns a position at which they are in effect on a
// majority of disks. Repeating changes that are in effect succeeds. A *RefusalError is definite;
// after any other error the changes may still take effect.
func (c *Client) Publish(ctx context.Context, changes []Change) (model.Position, error) {
	return c.PublishUpload(ctx, changes, 0)
}

// PublishUpload is Publish for changes whose new ROAs are those of the upload uploadID, unless that is 0.
func (c *Client) PublishUpload(ctx context.Context, changes []Change, uploadID uint64) (model.Position, error) {
	path := api.PathPublication
	if uploadID != 0 {
		path += fmt.Sprintf("?%s=%d", api.ParameterUpload, uploadID)
		changes = slices.DeleteFunc(slices.Clone(changes), Change.PublishesROA)
	}
	result, err := c.sendQuery(ctx, path, Query{Changes: changes})
	if err == nil && result.reply.Hashes != nil {
		err = errors.New("reply has no success element")
	}
	return result.position, err
}

// List returns the hash of each of the caller's objects by URI, from a quorum-confirmed read.
func (c *Client) List(ctx context.Context) (map[string]string, model.Position, error) {
	result, err := c.sendQuery(ctx, api.PathPublication, Query{List: true})
	return result.reply.Hashes, result.position, err
}

// ReadBack returns the caller's objects by URI, from a quorum-confirmed read.
func (c *Client) ReadBack(ctx context.Context) (map[string][]byte, model.Position, error) {
	point, err := c.ReadPoint(ctx, nil)
	return point.Objects, point.Position, err
}

type queryResult struct {
	reply    Reply
	position model.Position
}

func (c *Client) sendQuery(ctx context.Context, path string, query Query) (queryResult, error) {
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
	result, err := callReplicas(ctx, c, uploadTime, func(ctx context.Context, attempt failover.Attempt) (queryResult, error) {
		attemptCount.Add(1)
		return c.postMessage(ctx, attempt, path, message)
	})
	if refusal := result.reply.Refusal; refusal != nil && attemptCount.Load() > 1 {
		return queryResult{}, fmt.Errorf("%s; the outcome on another replica is unknown", refusal.Error())
	} else if refusal != nil {
		return queryResult{}, refusal
	}
	return result, err
}

func (c *Client) postMessage(ctx context.Context, attempt failover.Attempt, path string, message []byte) (result queryResult, err error) {
	response, err := c.sendRequest(ctx, attempt, http.MethodPost, path, ContentType, message)
	if err != nil {
		return result, err
	}
	document, err := VerifyDocument(response.body, response.connection)
	if errors.Is(err, ErrSignerMismatch) {
		c.http.Close()
	}
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal([]byte(response.header.Get(api.HeaderPosition)), &result.position); err != nil {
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

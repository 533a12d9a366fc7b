package rrdp

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxTrailerBytes limits what the client reads of an error response or after a document.
const maxTrailerBytes = 512

const maxNoticesBytes = 16 << 20

var errDeltaMismatch = errors.New("delta does not apply to the mirror")

// Update is the result of one quorum-confirmed read.
type Update struct {
	// Changes turns the previous mirror into the current one, also after a snapshot.
	// A change with empty Content is a withdrawal.
	Changes []publication.Change
	// Attestation is verified. Its position is never before that of an earlier Update.
	Attestation model.Attestation
	SessionID   string
	// ReadAt is a value of clock.Now. The update has every write that was acknowledged before it.
	ReadAt time.Duration
	// FromSnapshot reports whether the replica sent a snapshot instead of a delta.
	FromSnapshot bool
	// Trust belongs to the same repository state. It is not verified, and is the same pointer until it changes.
	Trust *api.Trust
	// Notices belongs to the same repository state too. It is never nil, is not verified, and is the same pointer
	// until it changes or a snapshot arrives.
	Notices *ledger.Notices
	// ReplicaCount is the number of the repository's replicas, or 0 if the replica has not stated it.
	ReplicaCount int
	// SuccessorReplicas names those that have replaced another.
	SuccessorReplicas []string
	// ClockOffset is the repository's time minus the local time, to a few seconds.
	ClockOffset time.Duration

	historyHash string
}

// GetCursor returns the cursor of the mirror after u.
func (u *Update) GetCursor() Cursor { return Cursor{u.Attestation.Position, u.historyHash} }

// Mirror is the content of the repository at Cursor. Objects is keyed by rsync URI.
type Mirror struct {
	Cursor    Cursor
	SessionID string
	Objects   map[string][]byte
}

// Client mirrors the repository. Every call fails over across the replicas and has a timeout.
// Sync, RequestSnapshot, AllowRecentRead and the methods that get or restore the mirror belong to one goroutine;
// the other methods are safe for concurrent use.
type Client struct {
	// ReadRevocations, if set, must bring the caller's records up to end, a cursor of the replica at baseURL.
	// A read succeeds only if it does.
	ReadRevocations func(ctx context.Context, baseURL string, end revocation.Cursor) error

	credentials  *identity.Credentials
	http         *httpapi.Client
	replicas     *failover.Group
	addressCount int
	waitTimeout  time.Duration

	cursor    Cursor
	sessionID string
	objects   map[string][]byte
	trust     *api.Trust
	notices   *ledger.Notices
	// isRestored holds from RestoreMirror until a Sync succeeds.
	isRestored bool
	// allowsRecentRead holds from AllowRecentRead until the next Sync. readAt is the last Update.ReadAt.
	allowsRecentRead bool
	readAt           time.Duration
}

// NewClient returns an empty mirror of replicas, each "host:port" or "https://host:port".
func NewClient(credentials *identity.Credentials, replicas []string, cycle time.Duration) *Client {
	return &Client{
		credentials:  credentials,
		http:         httpapi.NewClient(credentials, isReplica),
		replicas:     failover.NewGroup(replicas, cycle),
		addressCount: len(replicas),
		waitTimeout:  min(cycle/2, MaxWait),
		objects:      map[string][]byte{},
		trust:        &api.Trust{},
		notices:      &ledger.Notices{},
	}
}

func isReplica(peer identity.Identity) bool {
	return peer.IsFederation() && peer.Role == identity.RoleRepo
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.Close() }

// GetObjects returns the mirror by rsync URI. The next Sync modifies the map; the caller must not.
func (c *Client) GetObjects() map[string][]byte { return c.objects }

// GetMirror returns GetObjects with what RestoreMirror needs.
func (c *Client) GetMirror() Mirror { return Mirror{c.cursor, c.sessionID, c.objects} }

// RestoreMirror lets the first Sync download only the changes since mirror, whose map it takes over. That Sync
// accepts any position, as without a mirror, and its Changes list every object, and the withdrawals since mirror.
func (c *Client) RestoreMirror(mirror Mirror) {
	c.cursor, c.sessionID, c.objects, c.isRestored = mirror.Cursor, mirror.SessionID, mirror.Objects, true
}

// RequestSnapshot makes the next Sync load a snapshot, from another replica if one answers.
func (c *Client) RequestSnapshot() {
	c.cursor.HistoryHash = ""
	c.replicas.PreferNextReplica()
}

// AllowRecentRead lets the next Sync have an Update.ReadAt of a few seconds before its call, which is two round trips faster.
func (c *Client) AllowRecentRead() { c.allowsRecentRead = true }

// Sync brings the mirror up to date, normally in one request. An error leaves the mirror unchanged.
func (c *Client) Sync(ctx context.Context) (*Update, error) {
	update, err := failover.Call(ctx, c.replicas, 0, func(ctx context.Context, attempt failover.Attempt) (*Update, error) {
		update, err := c.fetchUpdate(ctx, attempt, c.cursor)
		if errors.Is(err, errDeltaMismatch) {
			return c.fetchUpdate(ctx, attempt, Cursor{})
		}
		return update, err
	})
	if c.allowsRecentRead = false; err != nil {
		return nil, err
	}
	c.readAt = max(c.readAt, update.ReadAt)
	update.ReadAt = c.readAt
	publication.ApplyChanges(c.objects, update.Changes)
	if c.isRestored {
		withdrawals := slices.DeleteFunc(update.Changes, func(change publication.Change) bool { return len(change.Content) > 0 })
		update.Changes, c.isRestored = append(withdrawals, publication.DiffObjects(nil, c.objects)...), false
	}
	c.cursor = update.GetCursor()
	c.sessionID = update.SessionID
	c.trust = update.Trust
	c.notices = update.Notices
	return update, nil
}

// WaitForChange long-polls until a replica has a position after the given one. It returns an
// error if ctx ends or no replica is serving.
func (c *Client) WaitForChange(ctx context.Context, after model.Position) error {
	path := fmt.Sprintf("%s?%s&timeout=%dms", PathWait, Cursor{Position: after}.EncodeQuery(), c.waitTimeout.Milliseconds())
	for {
		position, err := failover.Call(ctx, c.replicas, c.waitTimeout,
			func(ctx context.Context, attempt failover.Attempt) (position model.Position, err error) {
				err = c.http.Get(ctx, attempt.BaseURL+path, &position)
				return position, err
			})
		if err != nil || position.Compare(after) > 0 {
			return err
		}
	}
}

// maxReadRepeats bounds the repeats of a read that overlapped a change of the trust material.
const maxReadRepeats = 4

var errTrustChanged = errors.New("the trust anchor or the TLS revocations changed during the read")

// fetchTrust returns the trust material with the given hash. A later one could name a trust anchor
// key that has no objects in the read that it accompanies.
func (c *Client) fetchTrust(ctx context.Context, attempt failover.Attempt, hash string) (*api.Trust, error) {
	if hash == c.trust.Hash {
		return c.trust, nil
	}
	body, err := c.http.Stream(ctx, http.MethodGet, attempt.BaseURL+api.PathTrust, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	var trust api.Trust
	content, err := io.ReadAll(attempt.TrackProgress(http.MaxBytesReader(nil, body, httpapi.MaxResponseBytes)))
	if err == nil {
		err = json.Unmarshal(content, &trust)
	}
	if err == nil && trust.Hash != hash {
		err = errTrustChanged
	}
	return &trust, err
}

// fetchUpdate repeats a read after errTrustChanged, which is no failure of the replica.
func (c *Client) fetchUpdate(ctx context.Context, attempt failover.Attempt, cursor Cursor) (*Update, error) {
	for repeatCount := 0; ; repeatCount++ {
		update, err := c.requestUpdate(ctx, attempt, cursor)
		if !errors.Is(err, errTrustChanged) || repeatCount == maxReadRepeats {
			return update, err
		}
	}
}

func (c *Client) requestUpdate(ctx context.Context, attempt failover.Attempt, cursor Cursor) (*Update, error) {
	update := &Update{ReadAt: clock.Now()}
	url := fmt.Sprintf("%s%s?%s&%s&%s=%d",
		attempt.BaseURL, PathUpdate, cursor.EncodeQuery(), ParameterCompact, ParameterEndedOrigins, c.notices.Version)
	if c.allowsRecentRead {
		url += "&" + ParameterRecent
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.http.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	trailer := io.LimitReader(response.Body, maxTrailerBytes)
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(trailer)
		return nil, httpapi.Errorf(response.StatusCode, "HTTP %d: %s", response.StatusCode, text)
	}
	if age, _ := time.ParseDuration(response.Header.Get(HeaderReadAge)); age > 0 {
		update.ReadAt -= age
	}
	if date := httpapi.ParseDate(response.Header); !date.IsZero() {
		update.ClockOffset = time.Until(date)
	}
	update.Attestation, err = c.verifyAttestation(response.Header.Get(HeaderAttestation))
	if err != nil {
		return nil, err
	}
	update.Notices, err = c.readNotices(attempt, response)
	if err != nil {
		return nil, err
	}
	decode := DecodeDocument
	if response.Header.Get("Content-Type") == CompactContentType {
		decode = func(source io.Reader) (*Document, error) { return decodeCompactDelta(source, c.objects) }
	}
	document, err := decode(attempt.TrackProgress(response.Body))
	if err != nil {
		return nil, err
	}
	_, _ = io.Copy(io.Discard, trailer) // Reaching EOF makes the connection reusable.
	if serial := update.Attestation.Position.Serial; document.Serial != serial {
		return nil, fmt.Errorf("document has serial %d, its attestation %d", document.Serial, serial)
	}
	update.Trust, err = c.fetchTrust(ctx, attempt, response.Header.Get(api.HeaderTrustHash))
	if err != nil {
		return nil, err
	}
	update.ReplicaCount, _ = strconv.Atoi(response.Header.Get(HeaderReplicaCount))
	update.SuccessorReplicas = response.Header.Values(HeaderSuccessorReplica)
	if err := c.readRevocations(ctx, attempt, response.Header.Get(HeaderRevocationCursor), update.ReplicaCount); err != nil {
		return nil, err
	}
	update.SessionID, update.FromSnapshot = document.SessionID, document.IsSnapshot
	update.historyHash = response.Header.Get(HeaderHistoryHash)
	update.Changes = document.Changes
	if !document.IsSnapshot {
		return update, c.checkDelta(update)
	}
	objects := make(map[string][]byte, len(document.Changes))
	publication.ApplyChanges(objects, document.Changes)
	update.Changes = publication.DiffObjects(c.objects, objects)
	return update, nil
}

func (c *Client) readRevocations(ctx context.Context, attempt failover.Attempt, header string, replicaCount int) error {
	if c.ReadRevocations == nil {
		return nil
	}
	// The caller would require a second signature for each record, and so serve every revoked key that is still published.
	if replicaCount == 1 && c.addressCount > 1 {
		return fmt.Errorf("the repository has 1 replica, but the setting repository lists %d addresses, "+
			"so no revocation record can be verified; list one address and restart", c.addressCount)
	}
	if header == "" {
		return errors.New("the replica serves no revocation records; upgrade the replicas before the caches")
	}
	var end revocation.Cursor
	if err := end.UnmarshalText([]byte(header)); err != nil {
		return err
	}
	return c.ReadRevocations(ctx, attempt.BaseURL, end)
}

// readNotices returns the notices at the start of the response's body, or the client's if it has none.
func (c *Client) readNotices(attempt failover.Attempt, response *http.Response) (*ledger.Notices, error) {
	header := response.Header.Get(HeaderNoticesLength)
	if header == "" {
		return c.notices, nil
	}
	length, err := strconv.ParseUint(header, 10, 64)
	if err != nil || length > maxNoticesBytes {
		return nil, fmt.Errorf("header %s is %.32q; expected at most %d", HeaderNoticesLength, header, maxNoticesBytes)
	}
	content := make([]byte, length)
	if _, err := io.ReadFull(attempt.TrackProgress(response.Body), content); err != nil {
		return nil, err
	}
	var notices ledger.Notices
	return &notices, json.Unmarshal(content, &notices)
}

func (c *Client) verifyAttestation(header string) (attestation model.Attestation, err error) {
	if err := json.Unmarshal([]byte(header), &attestation); err != nil {
		return attestation, fmt.Errorf("header %s: %w", HeaderAttestation, err)
	}
	if attestation.Position.Compare(c.cursor.Position) < 0 && !c.isRestored {
		return attestation, fmt.Errorf("replica position %+v is before the mirror's position %+v", attestation.Position, c.cursor.Position)
	}
	signer, err := c.credentials.Verify(attestation.Position.AppendSignedBytes(nil), attestation.Signature, attestation.Chain)
	if err == nil && !isReplica(signer) {
		err = fmt.Errorf("attestation is signed by %s, expected a replica", signer)
	}
	return attestation, err
}

func (c *Client) checkDelta(update *Update) error {
	if update.SessionID != c.sessionID || update.Attestation.Position == c.cursor.Position && update.historyHash != c.cursor.HistoryHash {
		return errDeltaMismatch
	}
	for _, change := range update.Changes {
		if change.CheckOldHash(c.objects[change.URI]) != nil {
			return errDeltaMismatch
		}
	}
	return nil
}

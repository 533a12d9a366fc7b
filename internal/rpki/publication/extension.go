package publication

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
)

// UploadBatchBytes is the size at which SplitUpload ends a batch. It bounds how long a batch
// occupies the replicated log ahead of another member's revocation.
const UploadBatchBytes = 512 << 10

// IsROA reports whether a URI or file name is that of a ROA.
func IsROA(uri string) bool { return strings.HasSuffix(uri, rpki.ROAExtension) }

// SelectROAs returns the ROAs among objects, which is keyed by URI.
func SelectROAs(objects map[string][]byte) map[string][]byte {
	roas := maps.Clone(objects)
	maps.DeleteFunc(roas, func(uri string, _ []byte) bool { return !IsROA(uri) })
	return roas
}

// HashObjects returns a hash of the URIs and contents of objects.
func HashObjects(objects map[string][]byte) string {
	hash := sha256.New()
	for _, uri := range slices.Sorted(maps.Keys(objects)) {
		_, _ = fmt.Fprintf(hash, "%q %d ", uri, len(objects[uri])) // Writing to a hash cannot fail.
		hash.Write(objects[uri])
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// HashCertificates returns api.LeaseResponse.CertificatesHash for the fields of an api.PublicationPoint.
// A certificate can have megabytes of resources, so only its end, which is its signature, is hashed.
func HashCertificates(certificates [][]byte, removal api.PrefixRemoval) string {
	signatures := []byte(removal.NextSerial)
	for _, der := range certificates {
		signatures = append(signatures, der[max(0, len(der)-sha256.Size):]...)
	}
	return HashObject(signatures)
}

// SplitUpload divides objects into batches of about UploadBatchBytes.
func SplitUpload(objects map[string][]byte) (batches []map[string][]byte) {
	byteCount := UploadBatchBytes
	for _, uri := range slices.Sorted(maps.Keys(objects)) {
		if byteCount >= UploadBatchBytes {
			batches = append(batches, map[string][]byte{})
			byteCount = 0
		}
		batches[len(batches)-1][uri] = objects[uri]
		byteCount += len(uri) + len(objects[uri])
	}
	return batches
}

// UploadROAs adds one batch, keyed by URI, to the upload uploadID, which replaces any other upload.
// Uploaded ROAs are invisible until PublishUpload. It waits while the member's write rate is exceeded.
func (c *Client) UploadROAs(ctx context.Context, uploadID uint64, batch map[string][]byte) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		result, err := callJSON[struct{}](ctx, c, http.MethodPost, api.PathUpload, api.Upload{ID: uploadID, Objects: batch})
		if httpapi.GetStatus(err) != http.StatusTooManyRequests {
			err = backoff.Permanent(err)
		}
		return result, err
	}, backoff.WithBackOff(retry.NewBackOff(time.Second)), backoff.WithMaxElapsedTime(time.Minute))
	return err
}

// SetLease makes every later write carry lease.
func (c *Client) SetLease(lease api.LeaseID) { c.lease.Store(&lease) }

// WatchConflicts returns a channel that is signalled when a write is refused, possibly for an outdated lease.
func (c *Client) WatchConflicts() <-chan struct{} { return c.conflicts }

// RequestLease acquires or renews the lease of the caller's network.
func (c *Client) RequestLease(ctx context.Context, request api.LeaseRequest) (api.LeaseResponse, error) {
	request.ReadsLogs = true
	response, err := callJSON[api.LeaseResponse](ctx, c, http.MethodPost, api.PathLease, request)
	if response.HasRenewalRequests && response.Granted {
		notify.Send(c.renewalRequests)
	}
	return response, httpapi.ExplainMissingPath(err)
}

// WriteRecord replaces the caller's member record. It requires the lease.
func (c *Client) WriteRecord(ctx context.Context, content []byte) error {
	_, err := callJSON[struct{}](ctx, c, http.MethodPut, api.PathRecord, api.MemberRecord{
		Sequence: c.recordSequence.Add(1), Content: content,
	})
	return err
}

// ReadPoint returns what the repository holds for the caller, from a quorum-confirmed read. If the
// ROAs are those in knownObjects, which is keyed by URI, they are not transferred again.
func (c *Client) ReadPoint(ctx context.Context, knownObjects map[string][]byte) (api.PublicationPoint, error) {
	roas := SelectROAs(knownObjects)
	point, err := callJSON[api.PublicationPoint](ctx, c, http.MethodGet,
		api.PathPublication+"?"+api.ParameterKnownROAs+"="+HashObjects(roas), nil)
	if point.OmitsROAs && point.Objects != nil {
		maps.Copy(point.Objects, roas)
	}
	return point, err
}

// GetRouterList returns the caller's enrolled routers.
func (c *Client) GetRouterList(ctx context.Context) (api.RouterList, error) {
	return callJSON[api.RouterList](ctx, c, http.MethodGet, api.PathRouterList, nil)
}

// PutRouterList replaces the caller's enrolled routers.
func (c *Client) PutRouterList(ctx context.Context, routers []api.EnrolledRouter) error {
	_, err := callReplicas(ctx, c, 0, func(ctx context.Context, attempt failover.Attempt) (api.RouterList, error) {
		// The version keeps a delayed request from overwriting a later router list.
		routerList, err := exchangeJSON[api.RouterList](ctx, c, attempt, http.MethodGet, api.PathRouterList, nil)
		if err != nil || routerList.Version != 0 && slices.Equal(routerList.Routers, routers) {
			return routerList, err
		}
		routerList.Routers = routers
		return exchangeJSON[api.RouterList](ctx, c, attempt, http.MethodPut, api.PathRouterList, routerList)
	})
	return err
}

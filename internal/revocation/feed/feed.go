// Package feed owns the exchange of signed revocation records with a replica, for caches and for other replicas.
package feed

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	// maxReplicaCount bounds the names that a Reader remembers.
	maxReplicaCount = 16
	// maxRetryDelay shortens a long-poll while records lack their signatures.
	maxRetryDelay = time.Second
)

// Holder keeps what a Reader reads.
type Holder interface {
	GetLog() *revocation.Log
	// AdmitRequests receives records that only one replica has claimed, and may add those that it can verify by itself.
	AdmitRequests(claimed []*revocation.Record)
	// AddBatch receives each verified batch, with its records.
	AddBatch(revocation.Batch, []*revocation.Record)
	// ListBatches returns signed batches that include the records of the same keys as missing, if the holder keeps any.
	ListBatches(missing revocation.Set) ([]revocation.Batch, error)
}

// progress says that the holder has a replica's log up to remote, and that this prefix includes the holder's log up to local.
type progress struct {
	remote, local revocation.Cursor
	// unsigned is the exception: the records of that prefix for which the replica has had no second signature.
	unsigned revocation.Set
}

// Reader reads the changes of any replica's log, and returns the records that the replica lacks. It is safe for concurrent use.
type Reader struct {
	client   *httpapi.Client
	verifier Verifier
	holder   Holder

	mutex sync.Mutex
	// progresses is keyed by replica name. It is replaced, never modified.
	progresses map[string]progress
	// currentURL is the replica of the last read, or empty if that has failed.
	currentURL string
	// repositoryClock is from the last page of a replica with a leader.
	repositoryClock clock.Remote
}

// NewReader returns a reader whose first read starts at the beginning of a log.
func NewReader(client *httpapi.Client, verifier Verifier, holder Holder) *Reader {
	return &Reader{client: client, verifier: verifier, holder: holder}
}

// GetRepositoryTime returns zero until a replica with a leader has answered.
func (r *Reader) GetRepositoryTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.repositoryClock.IsSet() {
		return time.Time{}
	}
	return r.repositoryClock.GetTime(clock.Now(), time.Now())
}

func (r *Reader) setRepositoryClock(value clock.Remote) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.repositoryClock = value
}

func (r *Reader) getProgresses() map[string]progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progresses
}

func (r *Reader) setProgress(replicaName string, value progress) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := map[string]progress{}
	if len(r.progresses) < maxReplicaCount {
		maps.Copy(next, r.progresses)
	}
	next[replicaName] = value
	r.progresses = next
}

// findProgress also accepts another replica's progress, since equal cursors mean equal prefixes.
func findProgress(progresses map[string]progress, remote revocation.Cursor) (found progress) {
	for _, known := range progresses {
		if known.remote == remote && known.local.Length >= found.local.Length {
			found = known
		}
	}
	return found
}

// ReadUpTo is ReadChanges without a wait, unless the holder and the replica's log up to end have each other's records.
func (r *Reader) ReadUpTo(ctx context.Context, baseURL string, end revocation.Cursor) error {
	known := findProgress(r.getProgresses(), end)
	if known.remote == end && known.local == r.holder.GetLog().GetEnd() && len(known.unsigned) == 0 {
		return nil
	}
	_, _, err := r.readPages(ctx, baseURL, 0)
	return err
}

func (r *Reader) swapCurrentURL(baseURL string) (previous string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, r.currentURL = r.currentURL, baseURL
	return previous
}

// ReadChanges brings the holder up to date with the replica at baseURL. If the last read was from there too, it first
// waits up to wait for a record that is neither scheduled nor ordered. It returns Page.Position.
func (r *Reader) ReadChanges(ctx context.Context, baseURL string, wait time.Duration) (position model.Position, err error) {
	if r.swapCurrentURL(baseURL) != baseURL {
		wait = 0 // The replica may lack records of the holder.
	}
	page, _, err := r.readPages(ctx, baseURL, wait)
	if err != nil {
		r.swapCurrentURL("")
		return position, err
	}
	return page.Position, nil
}

// ReadAllRecords returns nil only if the holder then has every record that the replica at baseURL has ever acknowledged.
func (r *Reader) ReadAllRecords(ctx context.Context, baseURL string) error {
	page, unsignedCount, err := r.readPages(ctx, baseURL, 0)
	switch {
	case err != nil:
		return err
	case !page.IsIntact:
		return fmt.Errorf("replica %s does not report an original disk", page.Replica)
	case unsignedCount > 0:
		return newUnsignedError(unsignedCount, page.Replica)
	}
	return nil
}

func newUnsignedError(recordCount int, replicaName string) error {
	return fmt.Errorf("%d revocation records of replica %s lack the signature of a second replica", recordCount, replicaName)
}

// readPages returns the last page, and the number of the replica's records that the holder lacks because they have one signature.
func (r *Reader) readPages(
	ctx context.Context, baseURL string, wait time.Duration,
) (page revocation.Page, unsignedCount int, err error) {
	progresses := r.getProgresses()
	query := url.Values{revocation.ParameterSigned: {""}}
	for _, known := range progresses {
		query.Add(revocation.ParameterCursor, known.remote.String())
		if len(r.holder.GetLog().ListUncovered(known.unsigned)) > 0 {
			wait = min(wait, maxRetryDelay)
		}
	}
	query.Set(revocation.ParameterWait, wait.String())
	var received revocation.Set
	var current progress
	for isFirst := true; isFirst || page.HasMore; isFirst = false {
		page = revocation.Page{}
		requestedAt := clock.Now()
		if err := r.client.Get(ctx, baseURL+revocation.PathRecords+"?"+query.Encode(), &page); err != nil {
			return page, 0, err
		}
		if page.Position != (model.Position{}) { // A replica that is cut off since its start has only its own clock.
			r.setRepositoryClock(clock.NewRemote(page.Time, requestedAt, clock.Now()))
		}
		if page.IsDeferred && wait > 0 {
			return r.readPages(ctx, baseURL, 0)
		}
		records, err := r.receiveRecords(&page)
		if err != nil {
			return page, 0, err
		}
		if isFirst || page.Start == (revocation.Cursor{}) {
			current = findProgress(progresses, page.Start)
		}
		claimed, _ := current.unsigned.AddRecords(records)
		received, _ = received.AddRecords(claimed)
		current.remote = page.Next
		current.unsigned, err = r.fetchBatches(ctx, baseURL, claimed, current.unsigned)
		if len(current.unsigned) > revocation.MaxPageRecordCount {
			return page, 0, errors.Join(err, newUnsignedError(len(current.unsigned), page.Replica))
		}
		if r.setProgress(page.Replica, current); err != nil {
			return page, 0, err
		}
		query = url.Values{revocation.ParameterCursor: {page.Next.String()}, revocation.ParameterSigned: {""}}
	}
	// A failure leaves the records to the next read: it must not keep the holder from using this one.
	if current.local, err = r.returnMissingRecords(ctx, baseURL, current.local, received); err == nil {
		r.setProgress(page.Replica, current)
	}
	return page, len(current.unsigned), nil
}

// receiveRecords gives the holder the batches of page that have enough signatures, and returns all records that page claims.
func (r *Reader) receiveRecords(page *revocation.Page) ([]*revocation.Record, error) {
	claimed, err := revocation.ParseRecords(page.Records)
	for index := 0; index < len(page.Batches) && err == nil; index++ {
		var records []*revocation.Record
		records, err = revocation.ParseRecords(page.Batches[index].Records)
		if claimed = append(claimed, records...); len(r.holder.GetLog().ListUncovered(records)) > 0 {
			r.addVerifiedBatch(page.Batches[index])
		}
	}
	return claimed, err
}

// addVerifiedBatch ignores a refused batch, which is asked for again. The read must succeed, since it may bring the TLS root
// of the second signer.
func (r *Reader) addVerifiedBatch(batch revocation.Batch) {
	if records, err := r.verifier.VerifyBatch(batch); err == nil {
		r.holder.AddBatch(batch, records)
	}
}

// fetchBatches gives the holder those of claimed that have enough signatures, and returns the others, also with an error.
// attempted is an earlier result.
func (r *Reader) fetchBatches(ctx context.Context, baseURL string, claimed, attempted revocation.Set) (unsigned revocation.Set, err error) {
	r.holder.AdmitRequests(r.holder.GetLog().ListUncovered(claimed))
	keysByIsRetry := map[bool][]model.KeyID{}
	for _, record := range r.holder.GetLog().ListUncovered(claimed) {
		isRetry := attempted.CoversRecord(record)
		keysByIsRetry[isRetry] = append(keysByIsRetry[isRetry], record.KeyID)
	}
	// New keys have requests of their own, which no record without a second signature delays.
	for _, isRetry := range []bool{false, true} {
		for keys := range slices.Chunk(keysByIsRetry[isRetry], revocation.MaxBatchRecordCount) {
			if err == nil {
				err = r.fetchBatch(ctx, baseURL, revocation.BatchRequest{Keys: keys, IsRetry: isRetry})
			}
		}
	}
	return revocation.Set(r.holder.GetLog().ListUncovered(claimed)).RemoveExpired(time.Now()), err
}

func (r *Reader) fetchBatch(ctx context.Context, baseURL string, request revocation.BatchRequest) error {
	var batch revocation.Batch
	if err := r.client.Post(ctx, baseURL+revocation.PathBatch, request, &batch); err != nil {
		return err
	}
	r.addVerifiedBatch(batch)
	return nil
}

// FetchVerifiedBatch returns a new batch of those of keys that the replica has, without passing it to the holder. It may be empty.
func (r *Reader) FetchVerifiedBatch(ctx context.Context, baseURL string, keys []model.KeyID) (batch revocation.Batch, err error) {
	err = r.client.Post(ctx, baseURL+revocation.PathBatch, revocation.BatchRequest{Keys: keys, IsRetry: true}, &batch)
	if err == nil && len(batch.Records) > 0 {
		_, err = r.verifier.VerifyBatch(batch)
	}
	return batch, err
}

// returnMissingRecords sends the replica the holder's records after local that received lacks, and returns the end of those.
func (r *Reader) returnMissingRecords(
	ctx context.Context, baseURL string, local revocation.Cursor, received revocation.Set,
) (revocation.Cursor, error) {
	var missing []*revocation.Record
	for log := r.holder.GetLog(); local != log.GetEnd(); {
		var records []*revocation.Record
		records, local = log.ListChanges(local, time.Now())
		for _, record := range records {
			if !received.IncludesRecord(record) {
				missing = append(missing, record)
			}
		}
	}
	if len(missing) == 0 {
		return local, nil
	}
	missingSet, _ := revocation.Set(nil).AddRecords(missing)
	batches, err := r.holder.ListBatches(missingSet)
	for _, batch := range batches {
		// The replica refuses a batch for good if a signer's certificate is no longer valid.
		postErr := r.client.Post(ctx, baseURL+revocation.PathRecords, batch, nil)
		if postErr != nil && httpapi.GetStatus(postErr) != http.StatusBadRequest {
			return local, postErr
		}
	}
	return local, err
}

// Package feed owns the exchange of signed revocation records with a replica, for caches and for other replicas.
package feed

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
)

// maxReplicaCount bounds the names that a Reader remembers.
const maxReplicaCount = 16

// SignBatch returns the batch of records, which AppendRecords or AppendReplicaRecords has encoded.
func SignBatch(replica *identity.Credentials, records []byte) (batch revocation.Batch, err error) {
	if batch.Records = records; len(records) > 0 {
		batch.Signature, batch.Chain, err = replica.Sign(batch.AppendSignedBytes(nil))
	}
	return batch, err
}

// VerifyBatch returns the records of batch and the name of the replica that has signed them.
func VerifyBatch(credentials *identity.Credentials, batch revocation.Batch) (records []*revocation.Record, signerName string, err error) {
	if len(batch.Records) == 0 {
		return nil, "", nil
	}
	signer, err := credentials.Verify(batch.AppendSignedBytes(nil), batch.Signature, batch.Chain)
	if err != nil {
		return nil, "", fmt.Errorf("signature of the revocation records: %w", err)
	}
	if !signer.IsFederation() || signer.Role != identity.RoleRepo {
		return nil, "", fmt.Errorf("the revocation records are signed by %s, expected a replica", signer)
	}
	records, err = revocation.ParseRecords(batch.Records)
	return records, signer.Name, err
}

// Holder keeps what a Reader reads.
type Holder interface {
	GetLog() *revocation.Log
	// AddBatch receives each verified batch, with its records.
	AddBatch(revocation.Batch, []*revocation.Record)
	// ListBatches returns signed batches that include the records of the same keys as missing, if the holder keeps any.
	ListBatches(missing revocation.Set) ([]revocation.Batch, error)
}

// progress says that the holder has a replica's log up to remote, and that this prefix includes the holder's log up to local.
type progress struct{ remote, local revocation.Cursor }

// Reader reads the changes of any replica's log, and returns the records that the replica lacks. It is safe for concurrent use.
type Reader struct {
	client      *httpapi.Client
	credentials *identity.Credentials
	holder      Holder

	mutex sync.Mutex
	// progresses is keyed by replica name. It is replaced, never modified.
	progresses map[string]progress
	// currentURL is the replica of the last read, or empty if that has failed.
	currentURL string
}

// NewReader returns a reader whose first read starts at the beginning of a log.
func NewReader(client *httpapi.Client, credentials *identity.Credentials, holder Holder) *Reader {
	return &Reader{client: client, credentials: credentials, holder: holder}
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
	if findProgress(r.getProgresses(), end) == (progress{end, r.holder.GetLog().GetEnd()}) {
		return nil
	}
	_, err := r.readPages(ctx, baseURL, 0)
	return err
}

func (r *Reader) swapCurrentURL(baseURL string) (previous string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, r.currentURL = r.currentURL, baseURL
	return previous
}

// ReadChanges brings the holder up to date with the replica at baseURL. If the last read was from there too, it first
// waits up to wait for a record that is not scheduled. It returns Page.Position.
func (r *Reader) ReadChanges(ctx context.Context, baseURL string, wait time.Duration) (position model.Position, err error) {
	if r.swapCurrentURL(baseURL) != baseURL {
		wait = 0 // The replica may lack records of the holder.
	}
	position, err = r.readPages(ctx, baseURL, wait)
	if err != nil {
		r.swapCurrentURL("")
	}
	return position, err
}

func (r *Reader) readPages(ctx context.Context, baseURL string, wait time.Duration) (position model.Position, err error) {
	progresses := r.getProgresses()
	query := url.Values{revocation.ParameterWait: {wait.String()}}
	for _, known := range progresses {
		query.Add(revocation.ParameterCursor, known.remote.String())
	}
	var received revocation.Set
	var page revocation.Page
	var local revocation.Cursor
	for isFirst := true; isFirst || page.HasMore; isFirst = false {
		page = revocation.Page{}
		if err := r.client.Get(ctx, baseURL+revocation.PathRecords+"?"+query.Encode(), &page); err != nil {
			return position, err
		}
		records, _, err := VerifyBatch(r.credentials, page.Batch)
		if err != nil {
			return position, err
		}
		r.holder.AddBatch(page.Batch, records)
		received, _ = received.AddRecords(records)
		if isFirst || page.Start == (revocation.Cursor{}) {
			local = findProgress(progresses, page.Start).local
		}
		r.setProgress(page.Replica, progress{page.Next, local})
		query = url.Values{revocation.ParameterCursor: {page.Next.String()}}
	}
	// A failure leaves the records to the next read: it must not keep the holder from using this one.
	if end, err := r.returnMissingRecords(ctx, baseURL, local, received); err == nil {
		r.setProgress(page.Replica, progress{page.Next, end})
	}
	return page.Position, nil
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
		// The replica refuses a batch for good if its signer's certificate is no longer valid.
		postErr := r.client.Post(ctx, baseURL+revocation.PathRecords, batch, nil)
		if postErr != nil && httpapi.GetStatus(postErr) != http.StatusBadRequest {
			return local, postErr
		}
	}
	return local, err
}

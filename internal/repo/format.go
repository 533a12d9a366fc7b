package repo

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// A format version is the first byte of an encoded state or command. gob ignores unknown fields, so
// a record that uses a newer field has a newer version: an older replica stops at it rather than diverge.
const (
	initialFormatVersion byte = 1
	// maxFormatVersion adds leases, member records and uploads.
	maxFormatVersion byte = 2
)

func (s *state) getFormatVersion() byte { return max(initialFormatVersion, s.FormatVersion) }

func (c *command) getFormatVersion() byte {
	isInitialKind := c.Roster != nil || c.Replacement != nil || c.Publication != nil && c.Publication.UploadVersion == 0
	if isInitialKind && c.Lease == (api.LeaseID{}) {
		return initialFormatVersion
	}
	return maxFormatVersion
}

func encodeRecord(value interface{ getFormatVersion() byte }) ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{value.getFormatVersion()})
	err := gob.NewEncoder(buffer).Encode(value)
	return buffer.Bytes(), err
}

// decodeRecord returns the zero Record for empty data.
func decodeRecord[Record any](data []byte) (*Record, error) {
	record := new(Record)
	if len(data) == 0 {
		return record, nil
	}
	if data[0] < initialFormatVersion || data[0] > maxFormatVersion {
		return nil, fmt.Errorf("repository record has format version %d, expected at most %d", data[0], maxFormatVersion)
	}
	return record, gob.NewDecoder(bytes.NewReader(data[1:])).Decode(record)
}

// checkPeerFormats returns an error unless a majority of the replicas, and every one that answers, reads version.
func (r *replica) checkPeerFormats(ctx context.Context, version byte) error {
	ctx, cancel := context.WithTimeout(ctx, r.electionTimeout)
	defer cancel()
	var requests errgroup.Group
	var answerCount atomic.Int32
	for id := range r.transport.peers {
		requests.Go(func() error {
			var status api.RepoStatus
			if r.transport.client.Get(ctx, r.transport.getReplica(id).Address+api.PathRepoStatus, &status) == nil {
				answerCount.Add(1)
				if status.MaxFormatVersion < version {
					return httpapi.Errorf(http.StatusServiceUnavailable, "replica %s cannot read format version %d; upgrade every replica first", status.Name, version)
				}
			}
			return nil
		})
	}
	err := requests.Wait()
	if err == nil && int(answerCount.Load()) < len(r.transport.peers)/2 {
		return r.explainUnavailability()
	}
	return err
}

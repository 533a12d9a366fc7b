package repo

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/repo/consensus"
)

// A format version is the first byte of an encoded state or command. gob ignores unknown fields, so
// a record that uses a newer field has a newer version: an older replica stops at it rather than diverge.
const (
	initialFormatVersion byte = 1
	// leaseFormatVersion adds leases, member records and uploads.
	leaseFormatVersion  byte = 2
	ledgerFormatVersion byte = 3
	// authorityFormatVersion adds the authorities' logs and revocation records.
	authorityFormatVersion byte = 4
	// hostingFormatVersion adds the hosting lease and the memberRevision.
	hostingFormatVersion byte = 5
	maxFormatVersion          = hostingFormatVersion

	// packedLedgerFlag, in the first byte of a state, means that ledger.State.AppendPacked follows the gob, whose ledger is empty.
	packedLedgerFlag byte = 0x80
)

// hasAuthorityLogs reports whether every replica reads authorityFormatVersion, so that a command may use it.
func (s *state) hasAuthorityLogs() bool { return s.FormatVersion >= authorityFormatVersion }

// hasHostingFormat is the same for hostingFormatVersion.
func (s *state) hasHostingFormat() bool { return s.FormatVersion >= hostingFormatVersion }

func (s *state) getFormatVersion() byte { return max(initialFormatVersion, s.FormatVersion) }

func (c *command) getFormatVersion() byte {
	if c.StartsHostingFormat || c.HostingLeaseChange != nil || c.ExpectedRevision != nil {
		return hostingFormatVersion
	}
	if c.StartsAuthorityLogs || c.ForeignPeers != nil || c.Log != nil || len(c.ServingNames) > 0 {
		return authorityFormatVersion
	}
	if c.Ledger != nil {
		return ledgerFormatVersion
	}
	isInitialKind := c.Roster != nil || c.Replacement != nil || c.Publication != nil && c.Publication.UploadVersion == 0
	if isInitialKind && c.Lease == (api.LeaseID{}) {
		return initialFormatVersion
	}
	return leaseFormatVersion
}

func encodeRecord(value interface{ getFormatVersion() byte }) ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{value.getFormatVersion()})
	err := gob.NewEncoder(buffer).Encode(value)
	return buffer.Bytes(), err
}

// encodeState packs the ledger once every replica reads that.
func encodeState(content *state) ([]byte, error) {
	if !content.hasAuthorityLogs() {
		return encodeRecord(content)
	}
	remainder := *content
	remainder.Ledger = ledger.State{}
	data, err := encodeRecord(&remainder)
	data[0] |= packedLedgerFlag
	return content.Ledger.AppendPacked(data), err
}

// decodeState returns the zero state for empty data.
func decodeState(data []byte) (*state, error) {
	if len(data) == 0 || data[0] < authorityFormatVersion|packedLedgerFlag || data[0] > maxFormatVersion|packedLedgerFlag {
		return decodeRecord[state](data)
	}
	content, reader := new(state), bytes.NewReader(data[1:])
	if err := gob.NewDecoder(reader).Decode(content); err != nil { // It does not read ahead in an io.ByteReader.
		return nil, err
	}
	parsed, err := ledger.ParsePacked(data[len(data)-reader.Len():])
	if err != nil {
		return nil, err
	}
	content.Ledger = *parsed
	return content, nil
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

// checkPeerFormats returns an error unless every other replica answers and reads version. One that is only down
// or cut off would otherwise return with an earlier release, and stop at the first record that it cannot read.
// The replicas in optional need not answer.
func (r *replica) checkPeerFormats(ctx context.Context, version byte, optional consensus.ReplicaSet) error {
	ctx, cancel := context.WithTimeout(ctx, r.electionTimeout)
	defer cancel()
	var requests errgroup.Group
	for id := range r.transport.peers {
		requests.Go(func() error {
			var status api.RepoStatus
			peer := r.transport.getReplica(id)
			if err := r.transport.client.Get(ctx, peer.Address+api.PathRepoStatus, &status); err != nil {
				if optional.Contains(id) {
					return nil
				}
				return httpapi.Errorf(http.StatusServiceUnavailable,
					"replica %s does not answer; start it with this release, or replace it", peer.Name)
			}
			if status.MaxFormatVersion < ledgerFormatVersion {
				return httpapi.Errorf(http.StatusServiceUnavailable, "replica %s: %s", peer.Name, model.UpgradeAdvice)
			}
			if status.MaxFormatVersion < version {
				return httpapi.Errorf(http.StatusServiceUnavailable, "replica %s cannot read format version %d; upgrade it",
					peer.Name, version)
			}
			return nil
		})
	}
	return requests.Wait()
}

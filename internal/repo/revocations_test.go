package repo

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// memoryHolder is the store of a cache.
type memoryHolder struct {
	mutex   sync.Mutex
	log     *revocation.Log
	batches []revocation.Batch
}

func (h *memoryHolder) GetLog() *revocation.Log {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.log
}

func (h *memoryHolder) AdmitRequests([]*revocation.Record) {}

func (h *memoryHolder) AddBatch(batch revocation.Batch, records []*revocation.Record) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(records) > 0 {
		h.log, _ = h.log.AppendRecords(records)
		h.batches = append(h.batches, batch)
	}
}

func (h *memoryHolder) ListBatches(revocation.Set) ([]revocation.Batch, error) { return h.batches, nil }

func (c *cluster) newRecordReader() (*feed.Reader, *memoryHolder) {
	holder := &memoryHolder{log: &revocation.Log{}}
	credentials := c.federation.IssueCredentials(secondASN, identity.RoleCache, "cache")
	verifier := feed.Verifier{Credentials: credentials, ReplicaCount: len(c.replicas)}
	return feed.NewReader(c.newHTTPClient(secondASN, identity.RoleCache), verifier, holder), holder
}

func (c *cluster) readRecords(reader *feed.Reader, index int) {
	testutil.WaitForSuccess(c.t, testTimeout, func() error {
		_, err := reader.ReadChanges(c.t.Context(), c.getAddress(index), 0)
		return err
	})
}

// waitForRecord waits until a replica serves the record of key with cause to a new cache.
func (c *cluster) waitForRecord(index int, key routerKey, cause revocation.Cause) (record *revocation.Record) {
	c.t.Helper()
	reader, holder := c.newRecordReader()
	testutil.WaitUntil(c.t, testTimeout, fmt.Sprintf("replica %d has the record with cause %d", index, cause), func() bool {
		c.readRecords(reader, index)
		record = holder.GetLog().FindRecord(model.KeyID{ASN: key.Resources.ListASNs(1)[0], SKI: key.SKI})
		return record != nil && record.Cause == cause
	})
	return record
}

func (c *cluster) waitForLedgerCause(key routerKey, cause ledger.Cause) (found ledger.Key) {
	c.t.Helper()
	client := c.newOperatorClient(0, allReplicas...)
	testutil.WaitUntil(c.t, testTimeout, "the ledger has the cause "+string(cause), func() bool {
		// Unlike a summary, a page of entries imports no record.
		page, _ := client.ReadLedgerPage(c.t.Context(), api.LedgerRead{Query: ledger.Query{SKI: key.SKI}, Limit: api.MaxLedgerPageLength})
		found, _ = new(ledger.State).ApplyEntries(page.Entries...).FindKey(key.SKI)
		return found.Cause == cause
	})
	return found
}

func requireRevoked(t *testing.T, client *publication.Client, request revocation.Request) (receipt revocation.Receipt) {
	t.Helper()
	testutil.WaitForSuccess(t, testTimeout, func() (err error) {
		receipt, err = client.RevokeKey(t.Context(), request)
		return err
	})
	return receipt
}

func (c *cluster) signBatch(records []byte, asn uint32, role identity.Role, names ...string) revocation.Batch {
	batch := revocation.Batch{Records: records}
	for _, name := range names {
		batch = testutil.Must(feed.SignBatch(c.federation.IssueCredentials(asn, role, name), batch))
	}
	return batch
}

func TestRevocationNeedsOnlyAMajorityOfDisks(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	retired, compromised := member.certifyRouter("r1"), member.certifyRouter("r1")
	require.NoError(t, member.publishKeys(t, []routerKey{retired, compromised}))
	requireAppended(t, member.client, ledger.Entry{
		Kind: ledger.KindKeyRevoked, Member: firstASN, SKI: retired.SKI, Cause: ledger.CauseScheduled,
	})
	require.NoError(t, member.publishKeys(t, []routerKey{compromised}, retired))
	for _, index := range allReplicas {
		c.waitForRecord(index, retired, revocation.CauseScheduled)
	}
	c.killReplicas(allReplicas...)
	c.startReplicas(0, 1)
	c.requireUnavailable(0, "cold start")
	operator := c.newOperatorClient(firstASN, 0)
	request := revocation.Request{SKI: compromised.SKI, Reason: "leaked",
		SuspectedAt: time.Now().Add(-3 * time.Hour).Truncate(time.Second).UTC()}
	_, err := operator.RevokeKey(t.Context(), request)
	require.ErrorContains(t, err, "not durable yet")

	c.startReplicas(2)
	require.False(t, requireRevoked(t, operator, request).IsInLedger)
	c.wipeDisks(0, 1)
	c.killReplicas(2)
	c.startReplicas(2)
	reader, holder := c.newRecordReader()
	testutil.WaitUntil(t, testTimeout, "the replica refuses the read, because no other signs its records", func() bool {
		_, err := reader.ReadChanges(t.Context(), c.getAddress(2), 0)
		require.Error(t, err)
		return strings.Contains(err.Error(), "no other replica is running")
	})
	require.Empty(t, holder.GetLog().Set, "one replica's signature")
	c.startReplicas(3) // It lacks the record, and verifies the operator's signature in it.
	testutil.WaitUntil(t, testTimeout, "the cache has the record that it has skipped", func() bool {
		c.readRecords(reader, 2)
		return holder.GetLog().FindRecord(model.KeyID{ASN: firstASN, SKI: compromised.SKI}) != nil
	})
	require.Nil(t, c.waitForRecord(2, compromised, revocation.CauseEmergency).Justification, "a cache learns neither actor nor reason")
	c.waitForRecord(2, retired, revocation.CauseEmergency)

	c.startReplicas(0, 1, 4)
	decision := c.waitForLedgerCause(compromised, ledger.CauseEmergency).Revocation
	require.Equal(t, ledger.Decision{Position: decision.Position, At: decision.At, Actor: "pathseal://as64500/operator/ann",
		Reason: request.Reason, SuspectedAt: request.SuspectedAt}, decision)
	for _, key := range c.readSummary(0).Keys {
		require.False(t, key.GetEndOfValidity().IsZero(), "the record ends the validity of a certificate that is still published")
	}
}

func TestRevocationNeedsOnlyOneReplicaThatKnowsTheKey(t *testing.T) {
	c, members := startCluster(t, firstASN)
	keys := []routerKey{members[0].certifyRouter("r1"), members[0].certifyRouter("r2")}
	require.NoError(t, members[0].publishKeys(t, keys))
	c.requireMirrored(c.newMirror(0), members[0])
	c.killReplicas(1, 2)
	c.wipeDisks(3, 4)
	c.startReplicas(3, 4)
	requireRevoked(t, c.newOperatorClient(firstASN, 0), revocation.Request{SKI: keys[0].SKI})
	c.waitForRecord(3, keys[0], revocation.CauseEmergency)
	requireRevoked(t, c.newOperatorClient(0, 0), revocation.Request{SKI: keys[1].SKI})
	c.waitForRecord(4, keys[1], revocation.CauseFederation)
}

func TestRecordHasThePublicKeyOfAWithdrawnCertificate(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	key := member.certifyRouter("r1")
	files := objectMap{rpki.FormatFileName(key.SKI, rpki.CertificateExtension): key.Raw}
	member.publishObjects(t, member.issuePoint(pointContent{manifestNumber: 1, crlNumber: 1, files: files}))
	c.readSummary(0)
	require.NoError(t, member.publishKeys(t, nil, key))
	record := c.waitForRecord(0, key, revocation.CauseUnknown)
	require.Equal(t, key.RawSubjectPublicKeyInfo[rpki.RouterSPKILength-65:], record.PublicKey[:])
	require.Equal(t, key.NotAfter, record.ExpiresAt)
}

func TestCacheReturnsRecordsAfterARollbackOfEveryDisk(t *testing.T) {
	checkReturnAfterRollback(t, firstASN, revocation.CauseEmergency, ledger.CauseUnknown)
}

func TestCacheReturnsTheFederationsRevocationAfterARollbackOfEveryDisk(t *testing.T) {
	checkReturnAfterRollback(t, identity.FederationASN, revocation.CauseFederation, ledger.CauseFederation)
}

func checkReturnAfterRollback(t *testing.T, requesterASN uint32, recordCause revocation.Cause, ledgerCause ledger.Cause) {
	c, members := startCluster(t, firstASN)
	compromised := members[0].certifyRouter("r1")
	require.NoError(t, members[0].publishKeys(t, []routerKey{compromised}))
	c.killReplicas(allReplicas...)
	backups := mapIndexes(allReplicas, c.backUpDisk)
	c.startReplicas(allReplicas...)
	requireRevoked(t, c.newOperatorClient(requesterASN, 0), revocation.Request{SKI: compromised.SKI})
	reader, holder := c.newRecordReader()
	c.readRecords(reader, 0)
	c.readRecords(reader, 0)
	require.Len(t, holder.batches, 1, "a second read has no record")

	c.killReplicas(allReplicas...)
	for index, backup := range backups {
		c.restoreDisk(index, backup)
	}
	require.NoError(t, Recover(&c.replicas[c.selectLongestLog()].settings, nil))
	c.startReplicas(allReplicas...)
	c.readRecords(reader, 3)
	c.waitForRecord(1, compromised, recordCause)
	c.requireMirrored(c.newMirror(0), members[0])
	c.waitForLedgerCause(compromised, ledgerCause)
}

func (c *cluster) selectLongestLog() (longest int) {
	var maxIndex uint64
	for index, replica := range c.replicas {
		if status := testutil.Must(ReadStatus(&replica.settings)); status.LastLogIndex > maxIndex {
			longest, maxIndex = index, status.LastLogIndex
		}
	}
	return longest
}

func TestOnlyTheOwnerAndTheFederationRevokeAKey(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	victim, other := members[0], members[1]
	key := victim.certifyRouter("r1")
	require.NoError(t, victim.publishKeys(t, []routerKey{key}))
	c.readSummary(0)
	request := revocation.Request{SKI: key.SKI}
	post := func(asn uint32, role identity.Role, path string, input any) int {
		if unsigned, isRequest := input.(revocation.Request); isRequest {
			input = testutil.Must(publication.SignRevocation(c.federation.IssueCredentials(asn, role, "requester"), unsigned))
		}
		return httpapi.GetStatus(c.newHTTPClient(asn, role).Post(t.Context(), c.getAddress(0)+path, input, nil))
	}
	require.Equal(t, http.StatusNotFound, post(secondASN, identity.RoleCA, revocation.PathRequest, request))
	for _, asn := range []uint32{0, firstASN, secondASN} {
		records := revocation.AppendRecords(nil, []*revocation.Record{{KeyID: model.KeyID{ASN: firstASN, SKI: key.SKI}, ExpiresAt: key.NotAfter}})
		require.Equal(t, http.StatusForbidden, post(asn, identity.RoleCache, revocation.PathRequest, request))
		for _, role := range []identity.Role{identity.RoleCache, identity.RoleCA, identity.RoleOperator} {
			forged := c.signBatch(records, asn, role, "forger", "accomplice")
			require.Equal(t, http.StatusBadRequest, post(asn, identity.RoleCache, revocation.PathRecords, forged))
		}
		altered := c.signBatch(records[1:], 0, identity.RoleRepo, "replica0", "replica1")
		altered.Records = records
		require.Equal(t, http.StatusBadRequest, post(asn, identity.RoleCache, revocation.PathRecords, altered))
	}
	require.Equal(t, http.StatusForbidden, post(firstASN, identity.RoleRouter, revocation.PathRequest, request))

	copied := other.certifyPublicKey("r1", key.PublicKey, newValidity())
	require.NoError(t, other.publishKeys(t, []routerKey{copied}))
	require.Equal(t, uint32(secondASN), requireRevoked(t, c.newOperatorClient(secondASN, 0), request).ASN)
	reader, holder := c.newRecordReader()
	c.readRecords(reader, 0)
	require.Len(t, holder.GetLog().Set, 1, "a member revokes only its own copy of a public key")
	require.Contains(t, string(testutil.Must(c.fetchFile(0, api.PathSLURM))), fmt.Sprintf(`"asn": %d`, secondASN))

	requireAppended(t, c.newOperatorClient(0, 0), ledger.Entry{Kind: ledger.KindMemberRevoked, Member: secondASN, Basis: 1 << 62})
	require.Equal(t, http.StatusForbidden, post(secondASN, identity.RoleOperator, revocation.PathRequest, request))

	requireRevoked(t, c.newOperatorClient(0, 0), request)
	c.waitForRecord(4, key, revocation.CauseFederation)
	c.waitForLedgerCause(key, ledger.CauseFederation)
	require.Contains(t, c.readPreviousNotices(0).Withheld, model.KeyID{ASN: firstASN, SKI: key.SKI})
}

func TestRepeatedRequestsAddABoundedNumberOfVersions(t *testing.T) {
	c, members := startCluster(t, firstASN)
	key := members[0].certifyRouter("r1")
	require.NoError(t, members[0].publishKeys(t, []routerKey{key}))
	client, request := c.newPublicationClient(firstASN, 0), revocation.Request{SKI: key.SKI, SuspectedAt: time.Now()}
	requireRevoked(t, client, request)
	var err error
	for count := 0; count < 32 && httpapi.GetStatus(err) != http.StatusTooManyRequests; count++ {
		request.SuspectedAt = request.SuspectedAt.Add(-time.Minute)
		_, err = client.RevokeKey(t.Context(), request)
	}
	require.ErrorContains(t, err, "limit of 16 versions")
	requireRevoked(t, client, revocation.Request{SKI: key.SKI})
	requireRevoked(t, c.newOperatorClient(0, 0), request)
}

package repo

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (c *cluster) newCacheClient() *publication.Client {
	credentials := c.federation.IssueCredentials(0, identity.RoleCache, "cache")
	client := publication.NewClient(credentials, mapIndexes(allReplicas, c.getAddress), testCycle)
	c.t.Cleanup(client.Close)
	return client
}

func newDecommissioning(id authority.ID, revision uint64, previous authority.Hash) *authority.Commit {
	return &authority.Commit{
		Log: id, Revision: revision, Previous: previous, Time: time.Now().Add(-time.Hour), Operator: "pathseal://as64500/operator/ann",
		Events: []authority.Event{{Entry: ledger.Entry{Kind: ledger.KindDecommissioned, Member: id.ASN, Router: "r1"}}},
	}
}

func (c *cluster) pushAsCache(id authority.ID, contents ...[]byte) (refusal string) {
	return testutil.Must(c.newCacheClient().PushLog(c.t.Context(), api.LogPush{Log: id, Commits: contents})).Refusal
}

func TestFederationCacheCannotInventAnOperatorCommitAfterARecovery(t *testing.T) {
	c, members := startCluster(t, firstASN)
	id, log := members[0].getLogID(), members[0].openLog(members[0].client)
	require.NoError(t, attemptCommit(t, log, setValue("name", "seed")))
	c.recoverFromBackup(c.takeBackup())
	synchronizeLog(t, log)

	link := testutil.Must(newDecommissioning(id, 2, log.GetHead()).Encode(nil))
	attest := func(role identity.Role, hash authority.Hash) []byte {
		return testutil.Must(signAttestation(c.federation.IssueCredentials(0, role, "signer"), encodeCommitStatement(hash)))
	}
	for name, attestation := range map[string][]byte{
		"missing": nil, "by a cache": attest(identity.RoleCache, link.Hash), "of another commit": attest(identity.RoleRepo, log.GetHead()),
	} {
		require.Contains(t, c.pushAsCache(id, slices.Concat(link.Content, attestation)), "replica", name)
		require.EqualValues(t, 1, synchronizeLog(t, log).Revision, name)
	}
}

func TestUnattestedOperatorCommitDoesNotDiscardTheSignedOnesBeforeIt(t *testing.T) {
	c, members := startCluster(t, firstASN)
	id, log := members[0].getLogID(), members[0].openLog(members[0].client)
	require.NoError(t, attemptCommit(t, log, setValue("name", "seed")))
	signed := testutil.Must((&authority.Commit{Log: id, Revision: 2, Previous: log.GetHead()}).Encode(members[0].Key))

	unattested := testutil.Must(newDecommissioning(id, 3, signed.Hash).Encode(nil))
	require.Contains(t, c.pushAsCache(id, signed.Content, unattested.Content), "replica")
	require.EqualValues(t, 2, synchronizeLog(t, log).Revision)
}

func TestFederationCacheReturnsALostOperatorCommit(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member, directory := members[0], t.TempDir()
	require.NoError(t, attemptCommit(t, member.openLog(member.client), setValue("name", "seed")))
	backup := c.takeBackup()
	input := api.LedgerAppend{Entries: []ledger.Entry{{Kind: ledger.KindDecommissioned, Member: firstASN, Router: "r1"}}}
	c.requireHTTPStatus(http.StatusOK, c.newHTTPClient(firstASN, identity.RoleOperator), http.MethodPost, api.PathLedgerAppend, input)
	c.runArchive(directory)

	c.recoverFromBackup(backup)
	require.EqualValues(t, 1, synchronizeLog(t, member.openLog(member.client)).Revision)
	c.runArchive(directory)
	require.EqualValues(t, 2, synchronizeLog(t, member.openLog(member.client)).Revision)
}

func TestFederationCacheReturnsAnOperatorCommitWhoseFirstAttestationIsInvalid(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member, directory := members[0], t.TempDir()
	id, log := member.getLogID(), member.openLog(member.client)
	require.NoError(t, attemptCommit(t, log, setValue("name", "seed")))
	backup := c.takeBackup()
	// A CA's push needs no attestation, and so stands for commits whose attester has been revoked since.
	first := testutil.Must(newDecommissioning(id, 2, log.GetHead()).Encode(nil))
	second := testutil.Must(newDecommissioning(id, 3, first.Hash).Encode(nil))
	push := api.LogPush{Log: id, Commits: [][]byte{append(first.Content, "invalid"...), second.Content}}
	require.Empty(t, testutil.Must(member.client.PushLog(t.Context(), push)).Refusal)
	c.runArchive(directory)

	c.recoverFromBackup(backup)
	c.runArchive(directory)
	require.EqualValues(t, 3, synchronizeLog(t, member.openLog(member.client)).Revision)
}

// A checkpoint may skip revisions, so its hash does not cover the commit before it in a push.
func TestFederationCacheCannotHideAnOperatorCommitBeforeACheckpoint(t *testing.T) {
	c, members := startCluster(t, firstASN)
	id, log := members[0].getLogID(), members[0].openLog(members[0].client)
	require.NoError(t, attemptCommit(t, log, setValue("name", "seed")))
	checkpoint := &authority.Commit{Log: id, Revision: 9, Previous: authority.Hash{8}, Checkpoint: []byte("{}")}

	require.Contains(t, c.pushAsCache(id, testutil.Must(newDecommissioning(id, 2, log.GetHead()).Encode(nil)).Content,
		testutil.Must(checkpoint.Encode(members[0].Key)).Content), "replica")
	require.EqualValues(t, 1, synchronizeLog(t, log).Revision)
}

// The self-signed certificate of a CA's second key does not name the first, so a succession alone does not authenticate a record.
func TestFederationCacheCannotInventACAKeyRollover(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	next, record := member.startKeyRollover()
	c.requireHTTPStatus(http.StatusOK, c.newHTTPClient(firstASN, identity.RoleCA), http.MethodPut, api.PathCAKeys, record)

	template, key := next.Certificate.GetCATemplate(), testutil.Must(rpki.GenerateKey())
	forger := &rpki.Issuer{Key: key, Certificate: testutil.Must(rpki.IssueTrustAnchor(key, template)), CertificateURI: member.CertificateURI}
	forged := record
	forged.Version, forged.Succession.Previous = math.MaxUint64, forger.Certificate.Raw
	forged.Succession.Endorsement = testutil.Must(forger.IssueCACertificate(next.Key.Public(), template)).Raw
	testutil.Must(rpki.Succession(forged.Succession).Verify())

	cache, point := c.newCacheClient(), api.ArchivedPoint{ASN: firstASN}
	for _, network := range testutil.Must(cache.ReadArchiveIndex(t.Context(), api.ArchiveCursor{})).Networks {
		if network.Log.ASN == firstASN {
			point.Rollover = network.Rollover
		}
	}
	require.Equal(t, record.Version, point.Rollover.Version)
	point.Rollover.CARolloverRecord = forged
	testutil.Must(cache.PushPoint(t.Context(), point))
	require.Equal(t, record.Version, testutil.Must(member.client.ReadCAKeys(t.Context())).Rollover.Version)
}

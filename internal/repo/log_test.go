package repo

import (
	"crypto"
	"crypto/rand"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func newKeyEvent(kind ledger.Kind, key routerKey, cause ledger.Cause) authority.Event {
	return authority.Event{Entry: ledger.Entry{
		Kind: kind, Member: firstASN, ASN: firstASN, Router: "r1", SKI: key.SKI, Cause: cause, Reason: string(kind),
	}}
}

func TestCommitAppliesEventsObjectsAndRecordTogetherOrNotAtAll(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	member.requestLease(t, createLeaseRequest(member.Key, 1))
	log := member.openLog(member.client)
	first, second := member.certifyRouter("r1"), member.certifyRouter("r1")
	objects := member.issueCertificates(nil, []*rpki.Certificate{first.Certificate})
	require.NoError(t, attemptCommit(t, log, testChange{
		Events: []authority.Event{newKeyEvent(ledger.KindKeyCertified, first, "")}, Objects: publication.DiffObjects(nil, objects),
		Record: []byte("first"), Routers: &[]api.EnrolledRouter{{ASN: firstASN, Name: "r1"}},
	}))

	next := member.issueCertificates(objects, []*rpki.Certificate{second.Certificate}, first.Certificate)
	replacement := testChange{
		Events:  []authority.Event{newKeyEvent(ledger.KindKeyRevoked, first, ledger.CauseScheduled)},
		Objects: publication.DiffObjects(objects, next), Record: []byte("second"),
	}
	inconsistent, refusedEvent := replacement, replacement
	inconsistent.Objects = replacement.Objects[1:]
	require.NoError(t, checkRefusal(attemptCommit(t, log, inconsistent), publication.CodeConsistencyProblem))
	refusedEvent.Events = []authority.Event{replacement.Events[0], newKeyEvent(ledger.KindKeyActivated, first, "")}
	require.ErrorAs(t, attemptCommit(t, log, refusedEvent), new(*ledger.Refusal))
	point := testutil.Must(member.client.ReadPoint(t.Context(), nil))
	require.Equal(t, "first", string(point.Record))
	require.Equal(t, objects, point.Objects)
	require.False(t, c.readSummary(0).Keys[0].IsRevoked())
	require.EqualValues(t, 1, synchronizeLog(t, log).Revision)

	require.NoError(t, attemptCommit(t, log, replacement))
	point = testutil.Must(member.client.ReadPoint(t.Context(), nil))
	require.Equal(t, "second", string(point.Record))
	require.Equal(t, next, point.Objects)
	require.Equal(t, ledger.CauseScheduled, c.readSummary(0).Keys[0].Cause, "the publication must not count as an unexplained revocation")
	require.Len(t, testutil.Must(member.client.GetRouterList(t.Context())).Routers, 1)
	require.Equal(t, logtest.Values{"r1": "key_revoked"}, synchronizeLog(t, member.openLog(member.client)).State)
}

func TestLogWriteValidatedBeforeAnotherHasNoEffectAfterIt(t *testing.T) {
	validated, member := newCertifiedState(t, authorityFormatVersion)
	s := validated.state
	server := &writeServer{replica: &replica{}}
	buildSeed := func(objects objectMap) *command {
		commit := &authority.Commit{Log: member.getLogID(), Revision: 1, Checkpoint: []byte(rand.Text())}
		write := &logWrite{writer: ledger.Writer{Member: commit.Log.ASN, IsCA: true}}
		write.Log, write.Objects = commit.Log, publication.DiffObjects(s.getPublisher(commit.Log.ASN).Objects, objects)
		write.commit, write.link, _ = authority.DecodeCommit(testutil.Must(commit.Encode(member.Key)).Content)
		proposal := testutil.Must(server.buildLogWrite(s, write, new(publication.LogResult)))
		proposal.Epoch = s.Position.Epoch
		return proposal
	}
	objects := s.getPublisher(member.getLogID().ASN).Objects
	withObjects := buildSeed(member.issueSuccessor(objects))
	require.NotSame(t, s, s.applyCommand(withObjects))

	seeded := s.applyCommand(buildSeed(objects))
	require.Same(t, seeded, seeded.applyCommand(withObjects), "the head has moved")
	other := buildSeed(member.issueSuccessor(objects))
	other.Log = nil
	published := s.applyCommand(other)
	require.NotSame(t, s, published)
	require.Same(t, published, published.applyCommand(withObjects), "the point has changed")
}

func TestLeaseFencesCommitsAndExcludesACAThatReadsNoLogs(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	first := member.requestLease(t, createLeaseRequest(member.Key, 1)).Lease.LeaseID
	log := member.openLog(member.client)
	leased := setValue("name", "first")
	leased.WithoutLease = false
	require.NoError(t, attemptCommit(t, log, leased))

	takeover := createLeaseRequest(member.Key, 2)
	takeover.ReplacedVersion = member.requestLease(t, takeover).Version
	c.requireHTTPStatus(http.StatusForbidden, c.newHTTPClient(firstASN, identity.RoleCA), http.MethodPost, api.PathLease, takeover)
	require.True(t, member.requestLease(t, takeover).Granted)
	member.client.SetLease(first)
	require.Equal(t, http.StatusConflict, httpapi.GetStatus(attemptCommit(t, log, leased)))
	require.NoError(t, attemptCommit(t, log, setValue("name", "second")))
	unleasedRecord := testChange{Record: []byte("record"), WithoutLease: true}
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(attemptCommit(t, log, unleasedRecord)))
}

func TestOperatorsEmergencyEntersTheLogButCannotBeLiftedWithoutTheCA(t *testing.T) {
	c, members := startCluster(t, firstASN)
	log := members[0].openLog(members[0].client)
	operator := c.newOperatorClient(firstASN, allReplicas...)
	quarantine := ledger.Entry{Kind: ledger.KindQuarantined, Member: firstASN, Router: "r0", Reason: "stolen"}
	testutil.Must(operator.AppendEntries(t.Context(), quarantine))
	require.NoError(t, attemptCommit(t, log, setValue("name", "value")))

	quarantine.Router = "r1"
	position := testutil.Must(operator.AppendEntries(t.Context(), quarantine)).Position
	var seen []string
	testutil.Must(log.Commit(t.Context(), func(view testView) (testChange, error) {
		seen = append(seen, view.State["r1"])
		return setValue("name", "later"), nil
	}))
	require.Equal(t, []string{"", "stolen"}, seen)
	lift := ledger.Entry{Kind: ledger.KindQuarantineLifted, Member: firstASN, Router: "r1", Basis: position}
	_, err := operator.AppendEntries(t.Context(), lift)
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
}

func TestLargeCommitPassesThroughRaftInPieces(t *testing.T) {
	c, members := startCluster(t, firstASN)
	value := strings.Repeat(rand.Text(), 5*publication.UploadBatchBytes/2/len(rand.Text()))
	before := c.waitForStatus(c.waitForLeader(allReplicas...), func(api.RepoStatus) bool { return true })
	require.NoError(t, attemptCommit(t, members[0].openLog(members[0].client), setValue("name", value)))
	c.killReplicas(0)
	c.startReplicas(0)
	require.Equal(t, value, synchronizeLog(t, members[0].openLog(c.newPublicationClient(firstASN, 0))).State["name"])
	c.waitForStatus(0, func(status api.RepoStatus) bool { return status.LastLogIndex >= before.LastLogIndex+4 })
}

// recoverFromBackup replaces every disk by backupDirectory, a copy of replica 0, and starts a new epoch.
func (c *cluster) recoverFromBackup(backupDirectory string) {
	c.wipeDisks(allReplicas...)
	c.restoreDisk(0, backupDirectory)
	require.NoError(c.t, Recover(&c.replicas[0].settings, nil))
	c.startReplicas(allReplicas...)
	c.waitForLeader(allReplicas...)
}

// takeBackup copies the disk of replica 0 once that has every acknowledged write.
func (c *cluster) takeBackup() (backupDirectory string) {
	c.readSummary(0)
	c.killReplicas(0)
	defer c.waitForLeader(allReplicas...)
	defer c.startReplicas(0)
	return c.backUpDisk(0)
}

func TestHolderRestoresLostCommitsAndTheirLedgerEntries(t *testing.T) {
	for _, hasForked := range []bool{false, true} {
		t.Run(map[bool]string{false: "append", true: "fork"}[hasForked], func(t *testing.T) {
			c, members := startCluster(t, firstASN)
			member := members[0]
			holder := member.openLog(member.client)
			require.NoError(t, attemptCommit(t, holder, setValue("contested", "seed")))
			backup := c.takeBackup()
			key := member.certifyRouter("r1")
			lost := setValue("contested", "lost")
			lost.Events = append(lost.Events, newKeyEvent(ledger.KindKeyRevoked, key, ledger.CauseEmergency))
			require.NoError(t, attemptCommit(t, holder, lost))
			revokedAt := time.Now()
			c.recoverFromBackup(backup)

			expected := logtest.Values{"contested": "lost", "r1": "key_revoked"}
			if hasForked {
				expected["contested"] = "later"
				require.NoError(t, attemptCommit(t, member.openLog(member.client), setValue("contested", "later")))
			}
			require.Equal(t, expected, synchronizeLog(t, holder).State)
			require.Equal(t, expected, synchronizeLog(t, member.openLog(member.client)).State)
			restored := c.readSummary(0).Keys[0]
			require.Equal(t, ledger.CauseEmergency, restored.Cause)
			require.True(t, restored.Imported && restored.Revocation.At.Before(revokedAt), "%+v", restored)
		})
	}
}

func TestLostCommitsOfAReplacedKeyReturnOnlyThroughItsCAOrWithTheLostReplacement(t *testing.T) {
	for name, test := range map[string]struct{ isReplacementLost, holdsNextKey, isRestored bool }{
		"cache, lost replacement": {isReplacementLost: true, isRestored: true},
		"CA":                      {holdsNextKey: true, isRestored: true},
		"former key alone":        {},
	} {
		initial, member := newCertifiedState(t, authorityFormatVersion)
		repository, signer := newMemoryRepository(initial.state), member.Key
		holder := testutil.Must(logclient.Open(logclient.Options[logtest.Values]{
			ID: member.getLogID(), Fold: logtest.Fold{}, Repository: repository,
			GetSigner: func() crypto.Signer { return signer }, IsTrustedKey: func(model.SKI) bool { return true },
		}))
		require.NoError(t, attemptCommit(t, holder, setValue("name", "kept")))
		recovered := *repository.state
		require.NoError(t, attemptCommit(t, holder, setValue("name", "lost")))

		next := getTestKeys().otherMember
		if test.holdsNextKey {
			signer = next
		}
		certification := ledger.Entry{
			Kind: ledger.KindMemberCertified, Member: firstASN, EnrolmentSKI: member.Certificate.SKI,
			SKI: testutil.Must(rpki.ComputeSKI(next.Public())),
		}
		recovered.Ledger = *recovered.Ledger.ApplyEntries(certification, ledger.Entry{
			Kind: ledger.KindCAKeyReplaced, Member: firstASN, SKI: member.Certificate.SKI, Time: time.Now(), Imported: test.isReplacementLost,
		})
		repository.state = &recovered
		require.Equal(t, test.isRestored, synchronizeLog(t, holder).State["name"] == "lost", name)
	}
}

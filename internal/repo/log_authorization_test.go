package repo

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

func newPush(commit *authority.Commit, signer testCA) api.LogPush {
	return api.LogPush{Log: commit.Log, Commits: [][]byte{testutil.Must(commit.Encode(signer.Key)).Content}}
}

// The victim's first enrolment, whose key is former, has been replaced, and the member secondASN is revoked.
func TestNoOutsiderCanRevokeAKeyThroughALogOrStopItsWrites(t *testing.T) {
	const otherASN = secondASN + 1
	c, members := startCluster(t, firstASN, secondASN, otherASN)
	former, revoked, other := members[0], members[1], members[2]
	victim := &testPublisher{testCA: c.anchor.certifyMember(firstASN, getTestKeys().otherMember), client: former.client}
	anchor := &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	anchor.objects = testutil.Must(anchor.client.ReadPoint(t.Context(), nil)).Objects
	anchor.publishObjects(t, c.anchor.issuePoint(pointContent{2, 2, []rpki.Revocation{
		{SerialNumber: former.Certificate.SerialNumber, RevokedAt: newValidity().NotBefore},
		{SerialNumber: revoked.Certificate.SerialNumber, RevokedAt: newValidity().NotBefore},
	}, listCertificates(victim.testCA, other.testCA)}))
	key := victim.certifyRouter("r1")
	require.NoError(t, victim.publishKeys(t, []routerKey{key}))
	log := victim.openLog(victim.client)
	require.NoError(t, attemptCommit(t, log, setValue("name", "first")))
	revocation := []authority.Event{newKeyEvent(ledger.KindKeyRevoked, key, ledger.CauseEmergency)}
	next := &authority.Commit{Log: victim.getLogID(), Revision: 2, Previous: log.GetHead(), Events: revocation}
	newSeed := func(id authority.ID) *authority.Commit {
		return &authority.Commit{Log: id, Revision: 1, Checkpoint: []byte("{}"), Events: revocation}
	}

	// These callers even have the victim's current CA key.
	for _, caller := range []*httpapi.Client{
		c.newHTTPClient(firstASN, identity.RoleRouter), c.newHTTPClient(firstASN, identity.RoleCache),
		c.newHTTPClient(otherASN, identity.RoleCA), c.newHTTPClient(secondASN, identity.RoleCA),
	} {
		c.requireHTTPStatus(http.StatusForbidden, caller, http.MethodPost, api.PathLogCommit, newLogWrite(next, victim.Key))
		c.requireHTTPStatus(http.StatusForbidden, caller, http.MethodPost, api.PathLogPush, newPush(next, victim.testCA))
		c.requireHTTPStatus(http.StatusForbidden, caller, http.MethodPost, api.PathLogRead, api.LogRead{Log: next.Log})
		c.requireHTTPStatus(http.StatusForbidden, caller, http.MethodPost, api.PathArchivePoint, api.ArchivedPoint{ASN: firstASN})
	}
	// These have the victim's TLS identity and its former key, or their own key and log.
	c.requireHTTPStatus(http.StatusForbidden, c.newHTTPClient(firstASN, identity.RoleCA), http.MethodPost, api.PathLogCommit,
		newLogWrite(next, former.Key))
	for _, commit := range []*authority.Commit{next, newSeed(former.getLogID())} {
		require.NotEmpty(t, testutil.Must(former.client.PushLog(t.Context(), newPush(commit, former.testCA))).Refusal)
	}
	own := newSeed(other.getLogID())
	require.NotNil(t, testutil.Must(other.client.WriteLog(t.Context(), newLogWrite(own, other.Key))).LedgerRefusal)
	testutil.Must(other.client.PushLog(t.Context(), newPush(own, other.testCA)))
	_, err := revoked.client.PushLog(t.Context(), newPush(newSeed(revoked.getLogID()), revoked.testCA))
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
	_, err = other.client.PushLog(t.Context(), newPush(newSeed(authority.ID{}), other.testCA))
	require.Equal(t, http.StatusTooEarly, httpapi.GetStatus(err))
	// A claim to be ahead of the repository blocks nothing.
	require.True(t, testutil.Must(other.client.ReadLog(t.Context(), api.LogRead{Revision: 1 << 40})).IsDiverged)

	require.NoError(t, attemptCommit(t, log, setValue("name", "second")))
	require.EqualValues(t, 2, synchronizeLog(t, victim.openLog(victim.client)).Revision)
	require.NoError(t, attemptCommit(t, c.anchor.openLog(anchor.client), setValue("name", "federation")))
	require.False(t, slices.ContainsFunc(c.readSummary(0).Keys, func(key ledger.Key) bool { return key.IsRevoked() }))
}

func TestOversizedWritesOfAMemberAreRefusedBeforeRaft(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	caller := c.newHTTPClient(firstASN, identity.RoleCA)
	seed := &authority.Commit{Log: member.getLogID(), Revision: 1, Checkpoint: []byte("{}")}
	seed.Events = make([]authority.Event, authority.MaxEventCount)
	push := newPush(seed, member.testCA)
	push.Commits = slices.Repeat(push.Commits, authority.MaxPushEventCount/authority.MaxEventCount+1)
	c.requireHTTPStatus(http.StatusRequestEntityTooLarge, caller, http.MethodPost, api.PathLogPush, push)

	freeze := ledger.Entry{Kind: ledger.KindFrozen, Member: firstASN, Proof: []byte(strings.Repeat("0", ledger.MaxProofBytes))}
	seed.Events = slices.Repeat([]authority.Event{{Entry: freeze}}, maxLedgerEventBytes/ledger.MaxProofBytes)
	c.requireHTTPStatus(http.StatusBadRequest, caller, http.MethodPost, api.PathLogCommit, newLogWrite(seed, member.Key))
	c.requireHTTPStatus(http.StatusBadRequest, caller, http.MethodPost, api.PathLogPush, newPush(seed, member.testCA))
}

func TestLargeLogsShareOneQuotaThatLeavesSmallOnesAlone(t *testing.T) {
	t.Parallel()
	content := make([]byte, authority.MaxCommitBytes)
	s := &state{Publishers: map[uint32]*publisher{}}
	appendCommit := func(asn uint32, byteCount int) error {
		chain := s.getLog(authority.ID{ASN: asn}).Chain
		merge := authority.Merge{Appended: []authority.Link{{Revision: chain.GetRevision() + 1, Content: content[:byteCount]}}}
		err := s.checkLogQuota(authority.ID{ASN: asn}, merge)
		if err == nil {
			s.Publishers[asn] = &publisher{Log: logState{Chain: chain.ApplyMerge(merge)}}
		}
		return err
	}
	for asn := uint32(1); asn <= sharedLogBytes/maxLogBytes; asn++ {
		for range maxLogBytes / len(content) {
			require.NoError(t, appendCommit(asn, len(content)))
		}
		require.Equal(t, http.StatusTooManyRequests, httpapi.GetStatus(appendCommit(asn, 1)))
	}
	require.NoError(t, appendCommit(firstASN, smallLogBytes))
	require.Error(t, appendCommit(firstASN, 1))
	require.NoError(t, appendCommit(identity.FederationASN, len(content)))
}

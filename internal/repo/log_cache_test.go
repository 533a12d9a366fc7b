package repo

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/consensus"
)

func TestFederationCachePushesAnUnsignedCommitOnlyAfterARecovery(t *testing.T) {
	c, members := startCluster(t, firstASN)
	member := members[0]
	log := member.openLog(member.client)
	require.NoError(t, attemptCommit(t, log, setValue("name", "seed")))
	commit := &authority.Commit{
		Log: member.getLogID(), Revision: 2, Previous: log.GetHead(), Time: time.Now().Add(-time.Hour),
		Operator: "pathseal://as64500/operator/ann",
		Events:   []authority.Event{{Entry: ledger.Entry{Kind: ledger.KindDecommissioned, Member: firstASN, Router: "r1"}}},
	}
	push := api.LogPush{Log: commit.Log, Commits: [][]byte{testutil.Must(commit.Encode(nil)).Content}}
	cache := c.newHTTPClient(identity.FederationASN, identity.RoleCache)
	c.requireHTTPStatus(http.StatusTooEarly, cache, http.MethodPost, api.PathLogPush, push)
	require.EqualValues(t, 1, synchronizeLog(t, log).Revision)

	c.recoverFromBackup(c.takeBackup())
	synchronizeLog(t, log)
	require.NoError(t, cache.Post(t.Context(), c.getAddress(0)+api.PathLogPush, push, &api.LogPushResult{}))
	require.EqualValues(t, 2, synchronizeLog(t, log).Revision)
}

func TestUnsignedPushOfACacheIsRefusedLongAfterARecovery(t *testing.T) {
	recovered, _ := newCertifiedState(t, authorityFormatVersion)
	recoveredAt := time.Now()
	testutil.Must(beginEpoch(recovered.state, consensus.Lineage{Epoch: uint64(recoveredAt.UnixMilli())}))
	commit := &authority.Commit{Time: recoveredAt.Add(-time.Minute)}
	require.NoError(t, recovered.checkUnsignedPush(commit, recoveredAt.Add(restoredKeyPeriod-time.Minute)))
	err := recovered.checkUnsignedPush(commit, recoveredAt.Add(restoredKeyPeriod))
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
}

package repo

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
)

func TestSLURMFilterOutlastsTheWithdrawalOfItsCertificate(t *testing.T) {
	revokedAt := time.Unix(1_800_000_000, 0).UTC()
	withdrawnAt, expiresAt := revokedAt.Add(time.Hour), revokedAt.Add(60*24*time.Hour)
	records := revocation.Set{
		{KeyID: model.KeyID{ASN: firstASN, SKI: model.SKI{1}}, Cause: revocation.CauseEmergency, RevokedAt: revokedAt, ExpiresAt: expiresAt},
		{KeyID: model.KeyID{ASN: firstASN, SKI: model.SKI{2}}, Cause: revocation.CauseScheduled, RevokedAt: revokedAt, ExpiresAt: expiresAt},
		{KeyID: model.KeyID{ASN: firstASN, SKI: model.SKI{3}}, Cause: revocation.CauseScheduled, RevokedAt: withdrawnAt, ExpiresAt: expiresAt},
	}
	state := new(ledger.State)
	for _, record := range records {
		state = state.ApplyEntries(
			ledger.Entry{Time: revokedAt, Kind: ledger.KindKeyPublished, Member: firstASN, ASN: firstASN, SKI: record.SKI, ExpiresAt: expiresAt},
			ledger.Entry{Time: withdrawnAt, Kind: ledger.KindKeyWithdrawn, Member: firstASN, SKI: record.SKI})
	}
	listFilters := func(now time.Time) []rpki.SLURMFilter {
		return listSLURMFilters(state.ApplyEntries(ledger.Entry{Time: now, Kind: ledger.KindFrozen, Member: firstASN}), records)
	}
	require.Equal(t, []rpki.SLURMFilter{{KeyID: records[0].KeyID}, {KeyID: records[1].KeyID}}, listFilters(withdrawnAt))
	require.Equal(t, []rpki.SLURMFilter{{KeyID: records[0].KeyID}}, listFilters(expiresAt))
	require.Empty(t, listFilters(expiresAt.Add(30*24*time.Hour)))
}

func TestSLURMFileNeedsAMajorityButNoLeader(t *testing.T) {
	c, members := startCluster(t, firstASN)
	key := members[0].certifyRouter("r1")
	require.NoError(t, members[0].publishKeys(t, []routerKey{key}))
	for _, index := range allReplicas {
		c.requireMirrored(c.newMirror(index), members[0])
	}
	c.killReplicas(allReplicas...)
	c.startReplicas(0, 1, 2)
	requireRevoked(t, c.newOperatorClient(firstASN, 0), revocation.Request{SKI: key.SKI})
	c.killReplicas(0, 1, 2)

	c.startReplicas(3, 4) // Neither has the record.
	testutil.WaitUntil(t, testTimeout, "replica 3 has asked its peers", func() bool {
		_, err := c.fetchFile(3, api.PathSLURM)
		require.Error(t, err)
		return strings.Contains(err.Error(), "supplied their revocation records")
	})
	c.startReplicas(2)
	var content []byte
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { content, err = c.fetchFile(3, api.PathSLURM); return err })
	require.Contains(t, string(content), base64.RawURLEncoding.EncodeToString(key.SKI[:]))
}

package repo

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

func (c *cluster) writeSuspectedRollover(record api.CARolloverRecord) api.CARolloverRecord {
	record.Reason, record.SuspectedAt = "leak", time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	c.requireHTTPStatus(http.StatusOK, c.newHTTPClient(firstASN, identity.RoleCA), http.MethodPut, api.PathCAKeys, record)
	return record
}

func TestCacheThatDropsTheJustificationRestoresACAKeyRollover(t *testing.T) {
	c, members := startCluster(t, firstASN)
	backup := c.takeBackup()
	_, record := members[0].startKeyRollover()
	record = c.writeSuspectedRollover(record)
	point := api.ArchivedPoint{ASN: firstASN}
	for _, network := range testutil.Must(c.newCacheClient().ReadArchiveIndex(t.Context(), api.ArchiveCursor{})).Networks {
		if network.Log.ASN == firstASN {
			point.Rollover = network.Rollover
		}
	}
	point.Rollover.Reason, point.Rollover.SuspectedAt = "", time.Time{} // A node on v0.4.0 does not decode these fields.
	credentials := c.federation.IssueCredentials(0, identity.RoleRepo, "verifier")
	statement := encodeRolloverStatement(firstASN, point.Rollover.CARolloverRecord)
	require.NoError(t, verifyAttestation(credentials, statement, point.Rollover.Attestation), "the check of a replica on v0.4.0")

	c.recoverFromBackup(backup)
	forged := point
	forged.Rollover.Attestation = bytes.Replace(point.Rollover.Attestation, []byte(`"leak"`), []byte(`"test"`), 1)
	testutil.Must(c.newCacheClient().PushPoint(t.Context(), forged))
	require.Zero(t, testutil.Must(members[0].client.ReadCAKeys(t.Context())).Rollover.Version)

	testutil.Must(c.newCacheClient().PushPoint(t.Context(), point))
	restored := testutil.Must(members[0].client.ReadCAKeys(t.Context())).Rollover
	require.Equal(t, []any{record.Version, record.Reason, record.SuspectedAt}, []any{restored.Version, restored.Reason, restored.SuspectedAt})
}

func TestLedgerSummaryHasTheSuspicionOfACAKeyRollover(t *testing.T) {
	c, members := startCluster(t, firstASN)
	_, record := members[0].startKeyRollover()
	listSuspectedKeys := func() []ledger.SuspectedCAKey {
		return testutil.Must(members[0].client.ReadLedgerSummary(t.Context(), ledger.SummaryQuery{})).SuspectedCAKeys
	}
	require.Empty(t, listSuspectedKeys())
	record = c.writeSuspectedRollover(record)
	expected := ledger.SuspectedCAKey{
		Member: firstASN, SKI: members[0].Certificate.SKI, Request: ledger.Decision{Reason: record.Reason, SuspectedAt: record.SuspectedAt},
	}
	require.Equal(t, []ledger.SuspectedCAKey{expected}, listSuspectedKeys())

	record.Version, record.Phase, record.PhaseStartedAt = record.Version+1, api.CAPhaseDone, record.SuspectedAt.Add(time.Hour)
	expected.FinishedAt = c.writeSuspectedRollover(record).PhaseStartedAt
	require.Equal(t, []ledger.SuspectedCAKey{expected}, listSuspectedKeys())
}

func TestSuspicionOfACAKeyOutlastsTheNextRollover(t *testing.T) {
	var trust trustState
	suspectedAt := time.Unix(1000, 0).UTC()
	writeRollover := func(index byte, suspectedAt time.Time) []ledger.SuspectedCAKey {
		record := api.CARolloverRecord{CARollover: api.CARollover{OldSKI: model.SKI{index}, Phase: api.CAPhaseDone}}
		record.SuspectedAt, record.PhaseStartedAt = suspectedAt, time.Unix(2000, 0).UTC()
		trust = trust.applyCommand(firstASN, &trustCommand{Rollover: &record})
		return trust.listSuspectedCAKeys([]ledger.Member{{ASN: firstASN}})
	}
	expected := writeRollover(1, suspectedAt)
	require.Len(t, expected, 1)
	require.Equal(t, expected, writeRollover(1, suspectedAt), "another version of the record")
	require.Equal(t, expected, writeRollover(2, time.Time{}))
	require.Equal(t, expected, writeRollover(3, time.Time{}))
}

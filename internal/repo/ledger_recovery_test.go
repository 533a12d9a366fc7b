package repo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/repo/store"
)

func TestRecoveryOfAnEmptyLedgerIsAGap(t *testing.T) {
	directory := t.TempDir()
	listRecoveries := func() (gaps []ledger.Gap) {
		require.NoError(t, useDirectory(directory, func(_ *store.Store, disk consensus.DiskState) error {
			gaps = testutil.Must(replayLog(disk)).Ledger.BuildSummary(ledger.SummaryQuery{Member: firstASN}, time.Now()).Recoveries
			return nil
		}))
		return gaps
	}
	require.NoError(t, Init(InitOptions{ReplicaNames: []string{"a"}, TrustAnchor: newTestAnchor().Certificate.Raw, Epoch: 7}, directory))
	require.Empty(t, listRecoveries())
	startedAt := time.Now()
	settings := &Config{Replicas: []ReplicaConfig{{Name: "a"}}}
	settings.DataDirectory = config.Path(directory)
	require.NoError(t, Recover(settings, nil))
	gaps := listRecoveries()
	require.Len(t, gaps, 1)
	require.Zero(t, gaps[0].From)
	require.WithinRange(t, gaps[0].To, startedAt, time.Now())
}

package view

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
)

// runClientOnce starts and stops a client without sessions, and returns its selector.
func runClientOnce(t *testing.T, directory string) *selector {
	client := NewClient(Options{Cycle: testCycle, DataDirectory: directory})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	client.Run(ctx)
	return &client.selector
}

func TestFileOfThePreviousReleaseIsMigrated(t *testing.T) {
	directory, keys := t.TempDir(), createKeys(1, 2, 3, 4, 5)
	formatEntry := func(index int, fields string) string {
		return fmt.Sprintf(`{"asn": 64500, "ski": "%s", "withdrawn_at": %q, %s}`, keys[index].SKI, time.Now().Format(time.RFC3339), fields)
	}
	text := fmt.Sprintf(`{"version": 1, "withdrawals": [%s, %s, %s, %s], "view_keys": [{"asn": 64500, "ski": "%s"}],
		"view_epoch": 7, "view_source": "cache:323"}`,
		formatEntry(0, `"cause": "revoked", "epoch": 7, "serial": 9, "public_keys": "`+hex.EncodeToString(keys[0].PublicKey[:])+`"`),
		formatEntry(1, `"cause": "revoked", "scheduled": true, "in_objects": true, "rolled_back": true`),
		formatEntry(2, `"cause": "revoked", "source": "cache:323", "reset_session_id": 3`),
		formatEntry(3, `"cause": "unavailable"`), keys[4].SKI)
	require.NoError(t, os.WriteFile(filepath.Join(directory, previousFileName), []byte(text), 0o600))
	for range 2 {
		restored := runClientOnce(t, directory)
		require.NoFileExists(t, filepath.Join(directory, previousFileName))
		require.Len(t, restored.records.all.ListItems(), 2)
		require.Equal(t, keys[0].PublicKey, restored.records.all.ListItems()[0].PublicKey)
		require.False(t, restored.records.all.ListItems()[0].IsRetired())
		require.True(t, restored.records.all.ListItems()[1].IsRetired())
		require.Equal(t, Revoked, restored.withdrawals.FindItem(keys[2].KeyID).Cause)
		require.EqualValues(t, 3, *restored.withdrawals.FindItem(keys[2].KeyID).ResetSessionID)
		require.Equal(t, Unavailable, restored.withdrawals.FindItem(keys[3].KeyID).Cause)
		require.Equal(t, []Key{{KeyID: keys[4].KeyID}}, restored.savedView.Keys.ListItems())
		require.Equal(t, viewOrigin{7, "cache:323"}, restored.getSavedState().view)
	}
}

func TestBytesWrittenPerRolloverDoNotGrowWithTheHistory(t *testing.T) {
	const signerCount = 1700
	createKey := func(generation, signer int) Key {
		return Key{KeyID: model.KeyID{ASN: uint32(100000 + signer), SKI: model.SKI{byte(generation)}}, PublicKey: [65]byte{4}}
	}
	measureRollover := func(generationCount int) int {
		f := newSelectorFixture(t)
		var keys, retired []Key
		for signer := range signerCount {
			keys = append(keys, createKey(200, signer), createKey(201, signer))
			for generation := range generationCount {
				retired = append(retired, createKey(generation, signer))
			}
		}
		f.receiveRecords(0, revocation.CauseScheduled, retired...)
		f.deliverAttested(0, 1, 0, keys)
		before := f.getSavedState()
		f.receiveRecords(0, revocation.CauseScheduled, keys[0])
		f.deliverAttested(0, 2, 0, append([]Key{keys[1], createKey(202, 0)}, keys[2:]...))
		return len(f.getSavedState().encodeChange(before))
	}
	byteCount := measureRollover(6)
	t.Logf("a rollover appends %d bytes", byteCount)
	require.Less(t, byteCount, 512)
	require.Equal(t, byteCount, measureRollover(48))
}

func FuzzStateFrame(f *testing.F) {
	f.Add([]byte(`{"caches":{"a":{"records":"AAAA","cursor":"1-2"}},"withdrawals":[{"asn":1,"cause":"revoked"}],"view":{"epoch":1}}`))
	f.Fuzz(func(t *testing.T, frame []byte) {
		changes, _ := parseChanges([][]byte{frame})
		var restored, repeated selector
		restored.restoreState(changes)
		changes, _ = parseChanges([][]byte{restored.getSavedState().encodeChange(savedState{})})
		repeated.restoreState(changes)
		require.Equal(t, restored.savedView.Keys.ListItems(), repeated.savedView.Keys.ListItems())
	})
}

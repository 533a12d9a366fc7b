package cache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestStoredMirrorIsAlwaysTheStateOfItsCursorAndStaysBounded(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), mirrorFileName), rand.New(rand.NewPCG(1, 0))
	store, _, err := openMirrorStore(path)
	require.NoError(t, err)
	states := []map[string][]byte{{}}
	for held := states[0]; len(states) < 150; {
		next := maps.Clone(states[len(states)-1])
		publication.ApplyChanges(next, []publication.Change{{
			URI: fmt.Sprint(random.IntN(5)), Content: bytes.Repeat([]byte{byte(len(states))}, random.IntN(3)<<16),
		}})
		position := model.Position{Epoch: 1, Serial: uint64(len(states))}
		store.recordUpdate(&rrdp.Update{Changes: publication.DiffObjects(held, next), Attestation: model.Attestation{Position: position}}, nil)
		states, held = append(states, next), next
		if random.IntN(2) == 0 {
			continue
		}
		require.NoError(t, store.saveChanges())
		size := testutil.Must(os.Stat(path)).Size()
		require.Less(t, size, int64(3<<20))
		isTruncated := random.IntN(5) == 0
		if isTruncated {
			require.NoError(t, os.Truncate(path, size-1))
		}
		var restored rrdp.Mirror
		store, restored, err = openMirrorStore(path)
		require.Equal(t, isTruncated, err != nil)
		require.Equal(t, isTruncated, restored.Cursor.Position != position)
		require.True(t, maps.EqualFunc(states[restored.Cursor.Position.Serial], restored.Objects, bytes.Equal))
		held = restored.Objects
	}
}

func TestPartlySavedMirrorHasNoCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), mirrorFileName)
	store, _, _ := openMirrorStore(path)
	update := &rrdp.Update{Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: 1}}}
	for index := range 6 {
		update.Changes = append(update.Changes, publication.Change{URI: fmt.Sprint(index), Content: make([]byte, targetMirrorFrameBytes)})
	}
	store.recordUpdate(update, nil)
	require.NoError(t, store.saveChanges())
	_, restored, err := openMirrorStore(path)
	require.NoError(t, err)
	require.Equal(t, update.GetCursor(), restored.Cursor)
	require.Equal(t, 6, len(restored.Objects))
	require.NoError(t, os.Truncate(path, 3*targetMirrorFrameBytes))
	_, restored, _ = openMirrorStore(path)
	require.Equal(t, 2, len(restored.Objects))
	require.Zero(t, restored.Cursor)
}

func TestMirrorThatIsDeletedWhileInUseIsWrittenAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), mirrorFileName)
	store, _, _ := openMirrorStore(path)
	for serial := range uint64(2) {
		require.NoError(t, os.RemoveAll(path))
		store.recordUpdate(&rrdp.Update{
			Changes:     []publication.Change{{URI: fmt.Sprint(serial), Content: []byte{1}}},
			Attestation: model.Attestation{Position: model.Position{Epoch: 1, Serial: serial}},
		}, nil)
		require.NoError(t, store.saveChanges())
	}
	_, restored, err := openMirrorStore(path)
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"0": {1}, "1": {1}}, restored.Objects)
	require.Equal(t, model.Position{Epoch: 1, Serial: 1}, restored.Cursor.Position)
}

// restartFromMirror replaces the cache by one that starts from the file at path, reads once and saves that.
func (f *cacheFixture) restartFromMirror(path string) {
	output := newPublisher(rpki.NewTAL(f.anchor.Certificate, "https://127.0.0.1/ta.cer"), rtr.NewServer(rtr.ServerOptions{Cycle: testCycle}),
		f.records.GetLog, f.publisher.alarms, testCycle)
	store, restored, err := openMirrorStore(path)
	require.NoError(f.t, err)
	output.restoreFrom(store, restored)
	require.Nil(f.t, output.server.GetData())
	f.fetcher = newFetcher(f.memoryRepository, output, testCycle)
	f.mirror = nil
	update := testutil.Must(f.Sync(f.t.Context()))
	update.Changes = append(publication.DiffObjects(restored.Objects, f.mirror), update.Changes...)
	require.NoError(f.t, output.applyUpdate(update))
	require.NoError(f.t, store.saveChanges())
}

func TestRestartedCacheKeepsTheKeysThatTheRepositoryHasLost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *cacheFixture) {
		path, member, backup := filepath.Join(t.TempDir(), mirrorFileName), f.members[0], maps.Clone(f.objects)
		lostKey := member.addRouterKey()
		member.removeRouterKey(f.keys[0])
		f.publishPoint(member.reissueManifest(testLifetime))
		f.restartFromMirror(path)
		f.objects = backup
		for range 3 { // From the second restart on, the stored mirror is the recovered one.
			f.restartFromMirror(path)
			require.Equal(t, []uint32{1}, f.expectKeysAfter(0, lostKey, f.keys[1]).DegradedASNs)
		}

		addRecords(f.records, revocation.CauseEmergency, time.Hour, model.KeyID{ASN: 1, SKI: lostKey})
		f.restartFromMirror(path)
		f.expectKeysAfter(0, f.keys[1])

		nextKey := member.addRouterKey()
		f.publishPoint(member.reissueManifest(testLifetime))
		f.restartFromMirror(path)
		require.Empty(t, f.expectKeysAfter(0, nextKey, f.keys[1]).DegradedASNs)
		store, _, _ := openMirrorStore(path)
		require.Empty(t, store.fallbackObjects)
	})
}

func FuzzOpenMirrorStore(f *testing.F) {
	first := rrdp.Mirror{SessionID: "first", Objects: map[string][]byte{"uri": {1}}}
	f.Add(new(mirrorEncoder).encodeMirror(rrdp.Mirror{SessionID: "second", Objects: map[string][]byte{"uri": nil, "other": {2}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		path := filepath.Join(t.TempDir(), mirrorFileName)
		store, _, _ := openMirrorStore(path)
		store.file.ReplaceFrames(new(mirrorEncoder).encodeMirror(first), frame)
		require.NoError(t, store.file.Flush())
		if _, restored, err := openMirrorStore(path); err != nil {
			require.Equal(t, first, restored)
		}
	})
}

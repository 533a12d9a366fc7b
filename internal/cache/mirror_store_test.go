package cache

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rrdp"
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
		store.recordUpdate(&rrdp.Update{Changes: publication.DiffObjects(held, next), Attestation: model.Attestation{Position: position}})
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
	store.recordUpdate(update)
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
		})
		require.NoError(t, store.saveChanges())
	}
	_, restored, err := openMirrorStore(path)
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"0": {1}, "1": {1}}, restored.Objects)
	require.Equal(t, model.Position{Epoch: 1, Serial: 1}, restored.Cursor.Position)
}

func FuzzOpenMirrorStore(f *testing.F) {
	first := rrdp.Mirror{SessionID: "first", Objects: map[string][]byte{"uri": {1}}}
	f.Add(encodeMirror(rrdp.Mirror{SessionID: "second", Objects: map[string][]byte{"uri": nil, "other": {2}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		path := filepath.Join(t.TempDir(), mirrorFileName)
		store, _, _ := openMirrorStore(path)
		store.file.ReplaceFrames(encodeMirror(first), frame)
		require.NoError(t, store.file.Flush())
		if _, restored, err := openMirrorStore(path); err != nil {
			require.Equal(t, first, restored)
		}
	})
}

package rrdp

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/publication"
)

func createRandomBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content)
	return content
}

func mergeVersions(versions ...map[string][]byte) *MergedDelta {
	merged := &MergedDelta{SessionID: "session", Serial: 3}
	for index, objects := range versions[1:] {
		merged.Parts = append(merged.Parts, PrepareDelta(versions[index], objects))
	}
	return merged
}

func encodeCompactDelta(t testing.TB, versions ...map[string][]byte) []byte {
	compact, isCompact := mergeVersions(versions...).ToCompact()
	require.True(t, isCompact)
	var content bytes.Buffer
	require.NoError(t, compact.Encode(&content))
	return content.Bytes()
}

func TestCompactDeltaHasTheNetChangesAndOmitsWhatTheMirrorHas(t *testing.T) {
	for _, length := range []int{2000, deflateWindowBytes - 1000, 3 * deflateWindowBytes} {
		manifest := createRandomBytes(length)
		versions := []map[string][]byte{
			{"dir/a.cer": {1}, "dir/b.cer": {2}, "dir/gone.cer": {9}, "dir/m.mft": manifest},
			{"dir/a.cer": {3}, "dir/c.cer": {4}, "dir/m.mft": manifest},
			{"dir/a.cer": {3}, "dir/c.cer": {4}, "dir/m.mft": manifest},
			{"dir/a.cer": {5}, "dir/b.cer": {2}, "d": {6}, "dir/m.mft": slices.Concat([]byte{7}, manifest)},
		}
		content := encodeCompactDelta(t, versions...)
		require.True(t, len(content) < 1000 || length > deflateWindowBytes, "%d bytes", len(content))
		document, err := decodeCompactDelta(bytes.NewReader(content), versions[0])
		require.NoError(t, err)
		require.Equal(t, &Document{SessionID: "session", Serial: 3, Changes: publication.DiffObjects(versions[0], versions[3])}, document)
	}
}

func TestCompactDeltaRefusesAnotherMirrorAndEveryTruncation(t *testing.T) {
	mirror := map[string][]byte{"a": {1}, "b": {2}}
	content := encodeCompactDelta(t, mirror, map[string][]byte{"a": {3}, "c": {4}}, map[string][]byte{"a": {5}})
	for _, other := range []map[string][]byte{{}, {"a": {1}}, {"a": {1}, "b": {3}}, {"a": {1}, "b": {2}, "c": {4}}} {
		_, err := decodeCompactDelta(bytes.NewReader(content), other)
		require.ErrorIs(t, err, errDeltaMismatch)
	}
	for length := range len(content) {
		_, err := decodeCompactDelta(bytes.NewReader(content[:length]), mirror)
		require.Error(t, err, length)
	}
}

func TestLargeOrRepeatedChangesAreNotCompact(t *testing.T) {
	_, isCompact := mergeVersions(nil, map[string][]byte{"a": make([]byte, maxBlockBytes)}).ToCompact()
	require.False(t, isCompact)
	var versions []map[string][]byte
	for range 10 {
		versions = append(versions, map[string][]byte{"a": createRandomBytes(2000)})
	}
	_, isCompact = mergeVersions(versions...).ToCompact()
	require.False(t, isCompact)
}

func FuzzDecodeCompactDelta(f *testing.F) {
	mirror := map[string][]byte{"a": {1}, "b": {2}}
	f.Add(encodeCompactDelta(f, mirror, map[string][]byte{"a": {3}, "c": {4}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		if document, err := decodeCompactDelta(bytes.NewReader(content), mirror); err == nil {
			for _, change := range document.Changes {
				require.NoError(t, change.CheckOldHash(mirror[change.URI]), fmt.Sprint(change))
			}
		}
	})
}

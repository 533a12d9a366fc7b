package rrdp

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestMergedDeltaStreamsALargePart(t *testing.T) {
	large := bytes.Repeat([]byte{1}, maxBlockBytes+1)
	versions := []map[string][]byte{{"a": {1}, "b": {2}}, {"a": {3}, "c": {4}}, {"a": large, "b": {2}, "d": {5}}}
	var text bytes.Buffer
	require.NoError(t, mergeVersions(versions...).Encode(&text))
	expected := &Document{SessionID: "session", Serial: 3, Changes: publication.DiffObjects(versions[0], versions[2])}
	require.Equal(t, expected, testutil.Must(DecodeDocument(&text)))
}

package bgpsec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

func FuzzParsePathKeys(f *testing.F) {
	for _, length := range []int{0, 1, bgp.PathKeyLength, MaxHops * bgp.PathKeyLength, (MaxHops + 1) * bgp.PathKeyLength} {
		f.Add(bytes.Repeat([]byte{7}, length))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		ids, err := ParsePathKeys(nil, value)
		if err != nil {
			return
		}
		require.LessOrEqual(t, len(ids), MaxHops)
		var encoded []byte
		for _, id := range ids {
			encoded = AppendPathKey(encoded, id)
		}
		require.Equal(t, string(value), string(encoded))
	})
}

package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestKeyListKeepsItsOrderAcrossParts(t *testing.T) {
	for _, keyCount := range []int{0, 1, keysPerPart, 2*keysPerPart + 1} {
		var expected Summary
		for index := range keyCount {
			expected.Keys = append(expected.Keys, Key{Position: uint64(index)})
		}
		require.Equal(t, expected, testutil.Must(decodeGob[Summary](testutil.Must(encodeGob(expected)))))
	}
}

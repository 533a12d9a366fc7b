package bgp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// decodeReplacementQueries returns the prefixes of all messages.
func decodeReplacementQueries(t *testing.T, messages []byte) (prefixes []Prefix) {
	for len(messages) > 0 {
		message, length, err := SplitMessage(messages)
		require.NoError(t, err)
		require.LessOrEqual(t, length, Encoding{}.GetMaxMessageLength())
		query, err := ParseReplacementQuery(message.Body[extensionPrefixLength:])
		require.NoError(t, err)
		prefixes, messages = append(prefixes, query.Prefixes...), messages[length:]
	}
	return prefixes
}

func TestReplacementQueryOfManyHostRoutesIsSplit(t *testing.T) {
	query := ReplacementQuery{OriginatorID: 1, Family: IPv6}
	for number := range uint64(1000) {
		query.Prefixes = append(query.Prefixes, Prefix{High: 1, Low: number, Bits: 128, Family: IPv6})
	}
	require.Equal(t, query.Prefixes, decodeReplacementQueries(t, query.AppendMessages(nil, SubtypeReplacementQuery)))
	for _, body := range [][]byte{{0, 0, 0, 1}, {0, 0, 0, 1, 2}, {0, 0, 0, 1, 0, 33, 1, 1, 1, 1, 1}} {
		_, err := ParseReplacementQuery(body)
		require.ErrorContains(t, err, "malformed")
	}
}

func FuzzReplacementQuery(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0, 24, 192, 0, 2})
	f.Fuzz(func(t *testing.T, body []byte) {
		if query, err := ParseReplacementQuery(body); err == nil {
			require.Equal(t, query.Prefixes, decodeReplacementQueries(t, query.AppendMessages(nil, SubtypeReplacementAnswer)))
		}
	})
}

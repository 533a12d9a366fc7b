package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/netip"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
)

var testPeerRoutes = []api.PeerRoute{
	{
		Prefix: netip.MustParsePrefix("192.0.2.0/24"), State: "valid", Best: true, NextHop: netip.MustParseAddr("198.51.100.1"),
		ASPath: []uint32{64501, 64502}, MED: new(uint32(5)), Communities: []string{"1:2", "3:4:5"},
	},
	{
		Prefix: netip.MustParsePrefix("2001:db8::/32"), State: "filtered", ASPath: []uint32{},
		Reason: "rule \"med\":7,\"best\":true \x1b\u202e",
	},
}

func encodeTestPeerRoutes(t *testing.T) string {
	var lines strings.Builder
	for _, route := range testPeerRoutes {
		require.NoError(t, json.NewEncoder(&lines).Encode(route))
	}
	return lines.String()
}

func capturePeerRoutes(printRoutes func(*bufio.Writer, io.Reader) error, stream io.Reader) (string, error) {
	var text bytes.Buffer
	output := bufio.NewWriter(&text)
	err := printRoutes(output, stream)
	_ = output.Flush()
	return text.String(), err
}

func TestPeerRoutesArePrintedAsATableOrAnArray(t *testing.T) {
	text, err := capturePeerRoutes(headingReason.printRoutesAsText, strings.NewReader(encodeTestPeerRoutes(t)))
	require.NoError(t, err)
	require.Equal(t, `PREFIX         STATE     BEST  NEXT HOP      MED  AS PATH      COMMUNITIES  REASON
192.0.2.0/24   valid     yes   198.51.100.1  5    64501 64502  1:2 3:4:5    -
2001:db8::/32  filtered  no    -             -    -            -            rule "med":7,"best":true \x1b\u202e
`, text)
	for lines, expected := range map[string][]api.PeerRoute{"": {}, encodeTestPeerRoutes(t): testPeerRoutes} {
		text, err := capturePeerRoutes(printPeerRoutesAsJSON, strings.NewReader(lines))
		require.NoError(t, err)
		require.NotContains(t, text, "\u202e")
		var decoded []api.PeerRoute
		require.NoError(t, json.Unmarshal([]byte(text), &decoded))
		require.Equal(t, expected, decoded)
	}
}

func TestPeerRoutesArePrintedBeforeTheStreamEndsAndABrokenOneFails(t *testing.T) {
	for _, printRoutes := range []func(*bufio.Writer, io.Reader) error{headingReason.printRoutesAsText, printPeerRoutesAsJSON} {
		for _, tail := range []string{"", `{"prefix":"203.0.113.0/24","sta`} {
			lines := strings.NewReader(strings.Repeat(encodeTestPeerRoutes(t), 4*alignedRowCount) + tail)
			unread := &unreadByteRecorder{input: lines}
			require.Error(t, printRoutes(bufio.NewWriter(unread), io.MultiReader(lines, iotest.ErrReader(io.ErrUnexpectedEOF))))
			require.Greater(t, unread.maxByteCount, int(lines.Size()/2))
		}
	}
}

// unreadByteRecorder records how much of input was still unread when it was written to.
type unreadByteRecorder struct {
	input        *strings.Reader
	maxByteCount int
}

func (r *unreadByteRecorder) Write(data []byte) (int, error) {
	r.maxByteCount = max(r.maxByteCount, r.input.Len())
	return len(data), nil
}

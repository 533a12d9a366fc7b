package api

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodedBlockingRouterHasABoundedReason(t *testing.T) {
	content, err := json.Marshal(Rollover{Skipped: []BlockingRouter{{ASN: 64501, Router: "edge", Reason: strings.Repeat("z", 3<<20)}}})
	require.NoError(t, err)
	var decoded Rollover
	require.NoError(t, json.Unmarshal(content, &decoded))
	require.Equal(t, "edge", decoded.Skipped[0].Router)
	require.Equal(t, 512, len(decoded.Skipped[0].Reason))
}

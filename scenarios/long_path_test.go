package scenarios

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
)

func TestPathAboveTheHopLimitIsCarriedUnsigned(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	const hopCount = bgpsec.MaxHops + 8
	star := startStar(t, false)
	path := bgpsec.Path{Hops: []bgpsec.Hop{{ASN: 64502, PCount: 1}}, Signatures: make([]p256.Signature, hopCount)}
	for index := range uint32(hopCount - 1) {
		path.Hops = append(path.Hops, bgpsec.Hop{ASN: 1000 + index, PCount: 1})
	}
	testutil.Must(forge.GenerateKey()).PrivateKey.SignBatch(make([][32]byte, hopCount), path.Signatures)
	prependLength := func(value []byte, extraLength int) []byte {
		return append(binary.BigEndian.AppendUint16(nil, uint16(len(value)+extraLength)), value...)
	}
	attributes := slices.Concat(
		[]byte{0x40, 1, 1, 0}, // ORIGIN
		[]byte{0x80, 14, 13, 0, 1, 1, 4, 192, 0, 2, 1, 0, 24, 198, 51, 100}, // MP_REACH_NLRI
		[]byte{0x90, 33}, prependLength(bgpsec.AppendPath(nil, path), 0))
	message := slices.Concat(bytes.Repeat([]byte{0xff}, 16),
		prependLength(slices.Concat([]byte{byte(bgp.TypeUpdate), 0, 0}, prependLength(attributes, 0)), 18))
	require.Greater(t, len(message), bgp.MaxMessageLength)
	require.NoError(t, star.supervisor.InjectMessage(t.Context(), "c", "b", message))
	star.waitForBest(api.BestCounts{Valid: starPrefixCount, Unsigned: 1}, "b")
	star.waitForBest(api.BestCounts{Unsigned: starPrefixCount + 1}, "l")
}

package view

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestDigestChangesOnlyWithKeysAndROAs(t *testing.T) {
	computeDigest := func(change func(*View, *roa.Payload)) string {
		view := &View{Keys: make([]Key, 1)}
		payload := roa.Payload{Prefix: netip.MustParsePrefix("192.0.2.0/24"), MaxLength: 25, ASN: 64500}
		change(view, &payload)
		view.ROAs = roa.NewTable(slices.Values([]roa.Payload{payload}))
		return view.ComputeDigest()
	}
	original := computeDigest(func(*View, *roa.Payload) {})
	require.Equal(t, original, computeDigest(func(view *View, _ *roa.Payload) {
		view.Position.Serial++
		view.Keys[0].ExpiresAt = time.Unix(1, 0)
	}))
	for name, change := range map[string]func(*View, *roa.Payload){
		"key ASN":       func(view *View, _ *roa.Payload) { view.Keys[0].ASN++ },
		"SKI":           func(view *View, _ *roa.Payload) { view.Keys[0].SKI[0]++ },
		"public key":    func(view *View, _ *roa.Payload) { view.Keys[0].PublicKey[64]++ },
		"retired key":   func(view *View, _ *roa.Payload) { view.RetiredKeys = make([]rtr.RetiredKey, 1) },
		"origin":        func(_ *View, payload *roa.Payload) { payload.ASN++ },
		"max length":    func(_ *View, payload *roa.Payload) { payload.MaxLength++ },
		"prefix length": func(_ *View, payload *roa.Payload) { payload.Prefix = netip.MustParsePrefix("192.0.2.0/25") },
		"address":       func(_ *View, payload *roa.Payload) { payload.Prefix = netip.MustParsePrefix("198.51.100.0/24") },
	} {
		require.NotEqual(t, original, computeDigest(change), name)
	}
	require.Empty(t, computeDigest(func(view *View, _ *roa.Payload) { view.Expired = true }))
}

package view

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/keytable"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

func TestDigestChangesOnlyWithKeysAndROAs(t *testing.T) {
	var key Key
	computeDigest := func(change func(*View, *roa.Payload)) string {
		view := &View{}
		key = Key{}
		payload := roa.Payload{Prefix: netip.MustParsePrefix("192.0.2.0/24"), MaxLength: 25, ASN: 64500}
		change(view, &payload)
		view.Keys = keytable.New(key)
		view.ROAs = roa.NewTable(slices.Values([]roa.Payload{payload}))
		return view.ComputeDigest()
	}
	original := computeDigest(func(*View, *roa.Payload) {})
	require.Equal(t, original, computeDigest(func(view *View, _ *roa.Payload) {
		view.Position.Serial++
		key.ExpiresAt = time.Unix(1, 0)
	}))
	for name, change := range map[string]func(*View, *roa.Payload){
		"key ASN":       func(*View, *roa.Payload) { key.ASN++ },
		"SKI":           func(*View, *roa.Payload) { key.SKI[0]++ },
		"public key":    func(*View, *roa.Payload) { key.PublicKey[64]++ },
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

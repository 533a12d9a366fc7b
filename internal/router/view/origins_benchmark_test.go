package view

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

// generatePayloads returns payloads of which a fifth are IPv6 and most others are /24s.
func generatePayloads(seed uint64, count int) []roa.Payload {
	random := rand.New(rand.NewPCG(seed, 0))
	payloads := make([]roa.Payload, count)
	for index := range payloads {
		value := random.Uint64()
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(value), byte(value >> 8), byte(value >> 16)}), min(24, 18+random.IntN(18)))
		if index%5 == 0 {
			prefix = netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, byte(value), byte(value >> 8), byte(value >> 16), byte(value >> 24)}),
				48)
		}
		payloads[index] = roa.Payload{Prefix: prefix.Masked(), MaxLength: uint8(prefix.Bits()), ASN: 1 + random.Uint32N(80000)}
	}
	return payloads
}

// BenchmarkROASource unites a million payloads of a ROA source with 950,000 of the view.
func BenchmarkROASource(b *testing.B) {
	global, federation := generatePayloads(1, 1_000_000), generatePayloads(2, 950_000)
	viewOnly := &Origins{tables: roa.Union{roa.NewTable(slices.Values(federation))}}
	united := &Origins{tables: roa.Union{viewOnly.tables[0], roa.NewTable(slices.Values(global))}}
	changed := &Origins{tables: roa.Union{viewOnly.tables[0], roa.NewTable(slices.Values(global[100:]))}}
	b.Run("load", func(b *testing.B) {
		cache, err := rtrtest.StartCache(rtr.ServerOptions{})
		require.NoError(b, err)
		defer cache.Close()
		cache.SetData(nil, global)
		for b.Loop() {
			client := NewClient(Options{Cycle: time.Minute, ROASources: []ROASourceConfig{{cache.Address}}})
			ctx, cancel := context.WithCancel(b.Context())
			var group sync.WaitGroup
			group.Go(func() { client.Run(ctx) })
			for client.GetOrigins().IsEmpty() {
				<-client.Changed()
			}
			cancel()
			group.Wait()
		}
	})
	for name, origins := range map[string]*Origins{"validate/view": viewOnly, "validate/united": united} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				origins.Validate(global[index%len(global)].Prefix, 1)
			}
		})
	}
	for name, next := range map[string]*Origins{"change/100": changed, "change/expiry": viewOnly} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NotNil(b, united.NewChangeMatcher(next))
			}
		})
	}
}

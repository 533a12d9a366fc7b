package fib

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// The kernel accepts an IPv4 gateway, but no IPv6 route through it. That stands in for a full table.
func TestPrefixIsUnforwardedFromItsSecondRefusalUntilTheKernelAcceptsIt(t *testing.T) {
	h := createTestHost(t)
	require.NotZero(t, h.findGateway("10.0.1.2"))
	kernel := testutil.Must(openKernelTable(unix.RT_TABLE_MAIN))
	defer kernel.close()
	writer := h.createWriter()
	var source *rib.Source
	writer.table.Update(transition.CauseLocal, func(tx *rib.Tx) { source = tx.AddSource("border", true) })
	announceRoute := func(prefix, nextHop string) (index rib.Index) {
		writer.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
			attributes := &policy.Attributes{}
			attributes.NextHop = parseNextHop(nextHop)
			index, _ = tx.Announce(source, &rib.Announcement{
				Prefix: bgp.PrefixFrom(netip.MustParsePrefix(prefix)), Path: tx.InternPath(source, attributes, attributes), State: model.RouteUnsigned,
			})
		})
		return index
	}
	accepted, refused := announceRoute("192.0.2.0/24", "10.0.1.2"), announceRoute("2001:db8:9::/48", "10.0.1.2")
	writeAndCheck := func(expectedRefusedCount int, expectedUnforwarded bool) {
		t.Helper()
		for writer.GetStatus().QueuedCount > 0 {
			writer.writeBatch(kernel)
		}
		require.Equal(t, expectedRefusedCount, writer.GetStatus().RefusedCount)
		var actual [2]bool
		writer.table.Read(func(tx *rib.ReadTx) { actual = [2]bool{tx.IsUnforwarded(accepted), tx.IsUnforwarded(refused)} })
		require.Equal(t, [2]bool{false, expectedUnforwarded}, actual)
	}
	writeAndCheck(1, false)
	require.Len(t, writer.retrySignal, 1, "the first refusal is not retried early")
	<-writer.retrySignal
	for range 2 {
		writer.queueRefused(kernel)
		writeAndCheck(1, true)
	}
	require.Empty(t, writer.retrySignal, "a lasting refusal is retried before retryDelay")
	announceRoute("2001:db8:9::/48", "2001:db8:1::2")
	writeAndCheck(0, false)
}

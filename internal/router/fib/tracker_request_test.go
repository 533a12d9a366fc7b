package fib

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

func TestResolveNextHopsWaitsForANewResolution(t *testing.T) {
	table := rib.NewTable()
	var writer *Writer
	table.Update(transition.CauseLocal, func(tx *rib.Tx) { writer = NewWriter(table, tx, &Monitor{network: &network{}}, slog.Default()) })
	tracker := &writer.tracker
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { tracker.run(t.Context(), func() bool { return true }, func([]policy.NextHop) {}) })
	for index := range byte(20) {
		nextHop := policy.NextHop{Address: [16]byte{0x20, 0x01, 0x0d, 0xb8, 15: index}}
		tracker.mutex.Lock()
		tracker.nextHops[nextHop] = trackedNextHop{isNew: true}
		tracker.mutex.Unlock()
		require.True(t, writer.ResolveNextHops(t.Context()))
		require.Len(t, writer.GetStatus().UnresolvableNextHops, int(index)+1)
	}
}

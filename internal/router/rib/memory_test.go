package rib

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/model"
)

// countResidentBytes asks the kernel how much of the table's arenas is in memory after maintenance.
func countResidentBytes(t *testing.T, table *Table) (count int) {
	table.releaseMemory()
	table.maintenanceTimer = time.NewTimer(time.Hour)
	for _, arena := range table.tx.listArenas() {
		if arena.mapping == nil {
			continue
		}
		states := make([]byte, len(arena.mapping)/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&arena.mapping[0])), uintptr(len(arena.mapping)),
			uintptr(unsafe.Pointer(&states[0])))
		require.Zero(t, errno)
		for _, state := range states {
			count += int(state&1) * os.Getpagesize()
		}
	}
	return count
}

func TestMemoryIsReusedAcrossAttributeSizes(t *testing.T) {
	_, tx, _ := newTestTable(t)
	route := &modelRoute{state: model.RouteFiltered, source: tx.AddSource("peer", false)}
	for size := 8; size <= 4000; size += 8 {
		route.Transitive = make([]byte, size)
		for number := range 500 {
			binary.BigEndian.PutUint32(route.Transitive, uint32(number))
			route.announce(tx, makePrefix(number), 0)
		}
	}
	require.Less(t, len(tx.words.pages)*pageWords*wordSize, 2*500*4000)
}

func TestMemoryIsReleasedAfterGrowingPathsAreWithdrawn(t *testing.T) {
	const routeCount = 10_000
	table, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", false)
	random := rand.New(rand.NewPCG(1, 0))
	for hopCount := 2; hopCount <= 30; hopCount += 4 {
		route := makeSignedRoute(source, model.RouteInvalid, make([][3]byte, hopCount)...)
		for number := range routeCount {
			route.Transitive = binary.BigEndian.AppendUint32(make([]byte, 500), uint32(number))
			route.announce(tx, makePrefix(number), 0)
		}
	}
	fullSize := countResidentBytes(t, table)
	require.Less(t, fullSize, routeCount*3000)

	// Every page keeps some routes, so only compaction can release it.
	for index := range Index(routeCount) {
		if random.IntN(10) > 0 {
			tx.Withdraw(source, index)
		}
	}
	require.Less(t, countResidentBytes(t, table), fullSize/5)
	table.RemoveSource(source)
	require.Less(t, countResidentBytes(t, table), 3<<20)
}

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

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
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

func TestMemoryIsReleasedAfterPackedRoutesAreWithdrawn(t *testing.T) {
	const setCount, hopCount = 100_000, 4
	table, tx, _ := newTestTable(t)
	source := tx.AddSource("peer", false)
	attributes := &policy.Attributes{Hops: make([]bgpsec.Hop, hopCount)}
	path := tx.InternPath(source, attributes, attributes)
	attestations := drawAttestations(setCount * hopCount)
	for number := range setCount {
		encoding := packed.AppendSet(nil, []bgp.Prefix{makePrefix(number)})
		set := tx.InternSet(&packed.Set{Hash: packed.HashSet(encoding), Encoding: encoding}, 1)
		group := tx.AddGroup(path, policy.ReasonAccepted, set, attestations[number*hopCount:][:hopCount])
		tx.Announce(source, &Announcement{Prefix: makePrefix(number), Path: path, State: model.RouteValid, Member: Member{Group: group}})
		tx.ReleaseGroup(group)
		tx.ReleaseSet(set)
	}
	fullSize := countResidentBytes(t, table)

	// Every page keeps some routes, so only compaction can release it.
	for index := range Index(setCount) {
		if index%10 > 0 {
			tx.Withdraw(source, index)
		}
	}
	require.Less(t, countResidentBytes(t, table), fullSize/5)
	for number := 0; number < setCount; number += 10 {
		group := tx.GetBest(Index(number)).Group
		require.Equal(t, attestations[number*hopCount:][:hopCount], tx.AppendAttestations(nil, group, hopCount))
		hash := packed.HashSet(packed.AppendSet(nil, []bgp.Prefix{makePrefix(number)}))
		require.Equal(t, tx.GetGroupSet(group), tx.FindSet(&hash))
	}
}

func TestReusedPagesOfSetsKeepOnlyTheirBlocksResident(t *testing.T) {
	const sizeCount = 40
	table, tx, _ := newTestTable(t)
	words := &tx.sets.words
	var offsets []uint32
	for range sizeCount {
		offsets = append(offsets, words.allocate(pageWords))
		clear(words.items[offsets[len(offsets)-1]:][:pageWords])
	}
	for _, offset := range offsets {
		words.release(offset)
	}
	for index := range offsets {
		offsets[index] = words.allocate(index + 1)
		words.items[int(offsets[index])+index] = 1
	}
	require.LessOrEqual(t, countResidentBytes(t, table), sizeCount*os.Getpagesize())
	for index, offset := range offsets {
		require.EqualValues(t, 1, words.items[int(offset)+index])
	}
}

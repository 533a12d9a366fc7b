package egress

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/rib"
)

const modelPrefixCount = 200

// modelRoute is what the table exports, or what the peer was sent, for one prefix.
type modelRoute struct {
	isPresent bool
	// Each of these rises with a change of the attributes, a received re-sign and a change of the router's key.
	attributes, signatures, key int
}

// queueModel drives an outputQueue as a Sender does, and keeps the state of each prefix in plain arrays.
type queueModel struct {
	t            *testing.T
	random       *rand.Rand
	queue        outputQueue
	table, sent  [modelPrefixCount]modelRoute
	isUnwritten  [modelPrefixCount]bool
	isFirstTable [modelPrefixCount]bool
	writes       [][]setWord
	key          int
	// uncompared lists the prefixes that a policy change has yet to visit, and isDiffering says which it changed.
	uncompared  []rib.Index
	isDiffering [modelPrefixCount]bool
}

func (m *queueModel) pickIndex() rib.Index { return rib.Index(m.random.IntN(modelPrefixCount)) }

func (m *queueModel) changeRoute() {
	index := m.pickIndex()
	m.table[index].attributes++
	m.table[index].isPresent = m.random.IntN(4) > 0
	m.queue.addChanges(m.queue.selectChangeLane(m.random.IntN(2) == 0), getIndexWord(index))
}

func (m *queueModel) receiveResign() {
	if index := m.pickIndex(); m.table[index].isPresent {
		m.table[index].signatures++
		m.queue.addReceivedResigns(getIndexWord(index))
	}
}

func (m *queueModel) changeKey() {
	m.key++
	m.queue.resignAdvertised(laneRetiredKey)
}

func (m *queueModel) changePolicy() {
	if len(m.uncompared) > 0 {
		return
	}
	m.queue.beginComparison(modelPrefixCount)
	for index := range m.table {
		m.uncompared = append(m.uncompared, rib.Index(index))
		m.isDiffering[index] = m.random.IntN(8) == 0
		if m.isDiffering[index] {
			m.table[index].attributes++
		}
	}
}

func (m *queueModel) compareRoutes() {
	count := min(len(m.uncompared), 30)
	for _, index := range m.uncompared[:count] {
		word := getIndexWord(index)
		differing := uint64(0)
		if m.isDiffering[index] {
			differing = word.mask
		}
		wasQueued := m.queue.lanes[laneBulk].Contains(index)
		m.queue.finishComparison(word, differing)
		require.False(m.t, !wasQueued && differing == 0 && m.queue.lanes[laneBulk].Contains(index), "an equal route is queued")
	}
	m.uncompared = m.uncompared[count:]
}

func (m *queueModel) markFirstTable() {
	m.queue.markFirstTable()
	for index := range m.table {
		isChanged := m.table[index].attributes != m.sent[index].attributes && !slices.Contains(m.uncompared, rib.Index(index))
		m.isFirstTable[index] = m.isFirstTable[index] || isChanged
	}
}

func (m *queueModel) dequeueBatch(selected lane, postpones bool) {
	var words []setWord
	for range 1 + m.random.IntN(4) {
		word := m.queue.findNext(selected, 1+m.random.IntN(64))
		if word.mask == 0 {
			break
		}
		if selected == laneResigns && postpones {
			postponed := word.mask & m.random.Uint64()
			m.queue.postpone(setWord{word.index, postponed})
			word.mask &^= postponed
		}
		dequeued := m.queue.dequeue(word, math.MaxUint64)
		require.Equal(m.t, word, dequeued.setWord)
		for mask := word.mask; mask != 0; mask &= mask - 1 {
			m.sendRoute(rib.GetFirstIndex(word.index, mask), &dequeued)
		}
		words = append(words, word)
	}
	m.queue.restoreBlocked(selected)
	m.writes = append(m.writes, words)
}

// sendRoute checks that word permits no shorter message than the difference between the table and the peer needs.
func (m *queueModel) sendRoute(index rib.Index, word *dequeuedWord) {
	require.False(m.t, m.isUnwritten[index], "prefix %d is in two batches", index)
	current := m.table[index]
	sent := &m.sent[index]
	bit := getIndexWord(index).mask
	if word.changed&bit == 0 {
		require.Equal(m.t, current.attributes, sent.attributes, "a change is dequeued as a re-sign")
		require.True(m.t, sent.isPresent, "a re-sign is dequeued for a route that the peer lacks")
		require.Equal(m.t, current.signatures > sent.signatures, word.resigned&bit != 0)
		require.Equal(m.t, current.signatures > sent.signatures+1, word.resignedRepeatedly&bit != 0)
	}
	*sent = current
	m.isUnwritten[index] = true
	m.isFirstTable[index] = false
	sent.key = m.key
	m.queue.advertised.Remove(index)
	if current.isPresent {
		m.queue.advertised.Add(index)
	}
}

func (m *queueModel) finishWrite() {
	if len(m.writes) == 0 {
		return
	}
	position := m.random.IntN(len(m.writes))
	for _, word := range m.writes[position] {
		for mask := word.mask; mask != 0; mask &= mask - 1 {
			m.isUnwritten[rib.GetFirstIndex(word.index, mask)] = false
		}
	}
	m.queue.finishWrite(m.writes[position])
	m.writes = slices.Delete(m.writes, position, position+1)
}

// checkCounts checks what the drain gate and End-of-RIB rely on.
func (m *queueModel) checkCounts() {
	for number, sent := range m.sent {
		index := rib.Index(number)
		isResign := m.queue.lanes[laneResigns].Contains(index) || m.queue.postponed.Contains(index)
		isOutdated := sent.isPresent && m.table[index].signatures != sent.signatures
		switch {
		case m.queue.lanes[laneRetiredKey].Contains(index) != (sent.isPresent && sent.key != m.key):
			m.t.Fatalf("laneRetiredKey is wrong for prefix %d", index)
		case m.queue.resigned.Contains(index) != isOutdated:
			m.t.Fatalf("resigned is wrong for prefix %d", index)
		case !isResign && (isOutdated || m.queue.lanes[laneEmergency].Contains(index) || m.queue.lanes[laneRetiredKey].Contains(index)):
			m.t.Fatalf("the re-sign of prefix %d is not queued", index)
		case m.isFirstTable[index] && !m.queue.firstTable.Contains(index):
			m.t.Fatalf("End-of-RIB does not wait for prefix %d", index)
		}
	}
}

func (m *queueModel) runStep() {
	order := resignOrder{isOwnEmergency: m.random.IntN(4) == 0, isPaused: m.random.IntN(4) == 0}
	switch choice := m.random.IntN(100); {
	case choice < 20:
		m.changeRoute()
	case choice < 55:
		m.receiveResign()
	case choice < 56:
		m.changeKey()
	case choice < 57:
		m.changePolicy()
	case choice < 58:
		m.markFirstTable()
	case choice < 60:
		m.queue.releasePostponed()
	case choice < 63:
		m.queue.prioritizeWord(setWord{int(m.pickIndex() / 64), m.random.Uint64()})
	case choice < 70:
		m.compareRoutes()
	case choice < 75:
		m.dequeueBatch(laneUrgent, false)
	case choice < 85:
		m.dequeueBatch(m.queue.selectBulkLane(order), true)
	default:
		m.finishWrite()
	}
}

func TestOutputQueueMatchesModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			queue := outputQueue{advertised: &rib.Set{}, unwritten: &rib.Set{}, held: &rib.Set{}}
			m := &queueModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), queue: queue}
			for range 2000 {
				m.runStep()
				m.checkCounts()
			}
			m.queue.releasePostponed()
			for round := 0; m.queue.countBulk()+m.queue.countLane(laneUrgent)+len(m.writes)+len(m.uncompared) > 0; round++ {
				require.Less(t, round, 1000, "the queue does not drain")
				m.compareRoutes()
				m.dequeueBatch(laneUrgent, false)
				m.dequeueBatch(m.queue.selectBulkLane(resignOrder{}), false)
				for len(m.writes) > 0 {
					m.finishWrite()
				}
			}
			for index, route := range m.table {
				route.key = m.key
				require.Equal(t, route.isPresent, m.sent[index].isPresent)
				require.True(t, !route.isPresent || route == m.sent[index], "prefix %d is %+v, expected %+v", index, m.sent[index], route)
			}
			require.Zero(t, m.queue.firstTable.Len()+m.queue.unwritten.Len()+m.queue.resignedRepeatedly.Len()+m.queue.uncompared.Len())
		})
	}
}

func TestBulkLaneOrder(t *testing.T) {
	queue := outputQueue{advertised: &rib.Set{}, unwritten: &rib.Set{}, held: &rib.Set{}}
	queue.advertised.AddBelow(10)
	queue.resignAdvertised(laneResigns)
	require.Equal(t, laneResigns, queue.selectBulkLane(resignOrder{}))
	require.Zero(t, queue.countSendable(resignOrder{isPaused: true}))
	queue.resignAdvertised(laneRetiredKey)
	require.Equal(t, laneResigns, queue.selectBulkLane(resignOrder{}))
	require.Equal(t, laneRetiredKey, queue.selectBulkLane(resignOrder{isOwnEmergency: true, isPaused: true}))
	queue.prioritizeWord(getIndexWord(3))
	require.Equal(t, 1, queue.countSendable(resignOrder{isPaused: true}))

	queue.addTable(20)
	counts := map[lane]int{}
	for range 2 * resignShare {
		counts[queue.selectBulkLane(resignOrder{})]++
	}
	require.Equal(t, map[lane]int{laneBulk: 2 * (resignShare - 1), laneEmergency: 2}, counts)
}

func TestKeyCommunitiesShareTheBatchesWithOtherBulkChanges(t *testing.T) {
	queue := outputQueue{advertised: &rib.Set{}, unwritten: &rib.Set{}, held: &rib.Set{}}
	queue.lanes[laneKeyCommunities].AddBelow(10)
	countBatches := func() map[lane]int {
		counts := map[lane]int{}
		for range resignShare {
			counts[queue.selectBulkLane(resignOrder{})]++
		}
		return counts
	}
	require.Equal(t, map[lane]int{laneKeyCommunities: resignShare}, countBatches())
	require.Equal(t, 10, queue.countSendable(resignOrder{isPaused: true}))
	queue.addChanges(laneBulk, getIndexWord(9))
	require.Equal(t, map[lane]int{laneKeyCommunities: 1, laneBulk: resignShare - 1}, countBatches())
	dequeued := queue.dequeue(setWord{0, 1<<10 - 1}, math.MaxUint64)
	require.Equal(t, []uint64{1 << 9, 1<<10 - 1}, []uint64{dequeued.changed, dequeued.keyCommunities})
	require.Zero(t, queue.countBulk())
}

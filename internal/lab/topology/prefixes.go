package topology

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"

	"pathseal.example/pathseal/internal/node/api"
)

// MaxPrefixCount is the largest table that fits in the generator's IPv4 address space.
const MaxPrefixCount = 4_000_000

const (
	ipv6Share       = 0.2
	prependedShare  = 0.25
	maxPrependCount = 3
)

// splitWeights[n] is the weight of splitting an address block into 2^n prefixes.
// About 60% of the resulting prefixes are /24 or /48, as in the global table.
var splitWeights = []float64{60, 30, 35, 15, 39}

// addressAllocator returns adjacent, disjoint prefixes of one family, so that the resources
// of a network are a few ranges.
type addressAllocator struct {
	isIPv4         bool
	blockBits      int
	next           uint64 // the high 64 bits of the next address
	bits           int
	remainingCount int // prefixes of length bits that the current block still holds
}

func (a *addressAllocator) allocatePrefix(random *rand.Rand) netip.Prefix {
	if a.remainingCount == 0 {
		split := drawIndex(random, splitWeights)
		a.bits, a.remainingCount = a.blockBits+split, 1<<split
		if firstOctet := a.next >> 56; a.isIPv4 && (firstOctet == 10 || firstOctet == 127) {
			a.next += 1 << 56
		} else if a.isIPv4 && a.next>>48 == 169<<8|254 {
			a.next += 1 << 48
		}
	}
	var octets [16]byte
	binary.BigEndian.PutUint64(octets[:], a.next)
	a.next += 1 << (64 - a.bits)
	a.remainingCount--
	if a.isIPv4 {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte(octets[:])), a.bits)
	}
	return netip.PrefixFrom(netip.AddrFrom16(octets), a.bits)
}

// assignPrefixes distributes prefixCount prefixes in proportion to shares, which sum to 1.
// Each network gets at least one if there are enough.
func assignPrefixes(random *rand.Rand, networks []Network, shares []float64, prefixCount int) {
	ipv4 := &addressAllocator{isIPv4: true, blockBits: 20, next: 1 << 56}
	ipv6 := &addressAllocator{blockBits: 44, next: 0x3fff << 48}
	minCount := min(1, prefixCount/len(networks))
	sharedCount := prefixCount - minCount*len(networks)
	cumulativeShare := 0.0
	assignedCount := 0
	for index := range networks {
		cumulativeShare += shares[index]
		count := int(math.Round(cumulativeShare*float64(sharedCount))) - assignedCount
		assignedCount += count
		networks[index].Prefixes = make([]api.Origination, minCount+count)
		for prefixIndex := range networks[index].Prefixes {
			allocator := ipv4
			origination := &networks[index].Prefixes[prefixIndex]
			if random.Float64() < ipv6Share {
				allocator = ipv6
			}
			origination.Prefix = allocator.allocatePrefix(random)
			if random.Float64() < prependedShare {
				origination.PrependCount = uint8(1 + random.IntN(maxPrependCount))
			}
		}
	}
}

// drawIndex returns an index with probability proportional to its weight, or -1 if all are zero.
func drawIndex(random *rand.Rand, weights []float64) int {
	chosen := -1
	total := 0.0
	for index, weight := range weights {
		total += weight
		if weight > 0 && random.Float64()*total < weight {
			chosen = index
		}
	}
	return chosen
}

package routerbench

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/lab/ageing"
)

const (
	prependedShare  = 0.25
	maxPrependCount = 3
)

// prefixSet is a set that an origin has formed.
type prefixSet struct {
	packed.Set
	routeIndexes []int
}

// agedTable is a federation's table, as a session carries it after a month without a rollover.
type agedTable struct {
	// variants holds, by route, 0 or the number of the path to which the route has changed.
	variants []uint8
	sets     []*prefixSet
	// The remaining fields are filled in for the packed format. attestations is indexed by route.
	setsByHash   map[packed.SetHash]*prefixSet
	attestations [][]packed.Attestation
}

// drawAgedTable gives each route its hops. Origins have Zipf-distributed shares of adjacent prefixes.
func (w *workload) drawAgedTable(maxSetSize int) {
	random := rand.New(rand.NewPCG(w.options.Seed, 0))
	zipf := rand.NewZipf(random, 1.01, 1, keyCount-3)
	routeCounts := make([]int, keyCount-2)
	for range w.routes {
		routeCounts[zipf.Uint64()]++
	}
	w.aged = &agedTable{variants: make([]uint8, len(w.routes))}
	index := 0
	for rank, routeCount := range routeCounts {
		var paths [1 + maxPrependCount][1 + ageing.VariantCount][]bgpsec.Hop
		for variant := range paths[0] {
			hops := w.drawPathTo(random, uint32(feederASN+1+rank))
			for prependCount := range paths {
				paths[prependCount][variant] = slices.Clone(hops)
				paths[prependCount][variant][len(hops)-1].PCount += uint8(prependCount)
			}
		}
		// The origin has merged the prefixes that it originated one by one into sets of their own.
		var classes [1 + maxPrependCount][2][]int
		for range routeCount {
			prependCount, generation := 0, 0
			if random.Float64() < prependedShare {
				prependCount = 1 + random.IntN(maxPrependCount)
			}
			if random.Float64() < ageing.SingleOriginShare {
				generation = 1
			}
			if random.Float64() < ageing.ChangedPathShare {
				w.aged.variants[index] = uint8(1 + random.IntN(ageing.VariantCount))
			}
			w.routes[index].Hops = paths[prependCount][w.aged.variants[index]]
			classes[prependCount][generation] = append(classes[prependCount][generation], index)
			index++
		}
		for _, class := range classes {
			for _, members := range class {
				for routeIndexes := range slices.Chunk(members, maxSetSize) {
					w.aged.sets = append(w.aged.sets, &prefixSet{routeIndexes: routeIndexes})
				}
			}
		}
	}
	sets := w.aged.sets
	random.Shuffle(len(sets), func(first, second int) { sets[first], sets[second] = sets[second], sets[first] })
}

// drawPathTo returns a path of 4 or 5 networks from the feeder to originASN.
func (w *workload) drawPathTo(random *rand.Rand, originASN uint32) []bgpsec.Hop {
	for origin := w.getHop(originASN); ; {
		if hops := w.drawHops(random, 3+random.IntN(2)); !slices.Contains(hops, origin) {
			return append(hops, origin)
		}
	}
}

// encodePacked signs the aged table in the packed format.
func (w *workload) encodePacked(ctx context.Context, maxSetSize int) error {
	table := w.aged
	table.setsByHash = map[packed.SetHash]*prefixSet{}
	table.attestations = make([][]packed.Attestation, len(w.routes))
	for _, set := range table.sets {
		var prefixes []bgp.Prefix
		for _, index := range set.routeIndexes {
			prefixes = append(prefixes, getPrefix(index))
		}
		set.Encoding = packed.AppendSet(nil, prefixes)
		set.Hash = packed.HashSet(set.Encoding)
		table.setsByHash[set.Hash] = set
	}
	groups := slices.Collect(slices.Chunk(table.sets, routesPerChunk/maxSetSize))
	w.chunks = make([][]byte, len(groups))
	return runParallel(ctx, len(groups), func(index int) error {
		w.chunks[index] = w.generatePackedChunk(groups[index])
		return nil
	})
}

// generatePackedChunk announces the unchanged members of each set together, and each changed one with its own attestations.
// With IsMerged, it announces the members on each path together.
func (w *workload) generatePackedChunk(sets []*prefixSet) (chunk []byte) {
	template, _ := packed.AppendTemplate(nil, encoding, &bgp.Attributes{}, netip.MustParseAddr(nextHop), bgp.IPv4)
	pathKeys := map[*bgpsec.Hop]int{}
	var encoder packed.Encoder
	for _, set := range sets {
		var all packed.Bitmap
		var byVariant [1 + ageing.VariantCount]packed.Bitmap
		var groups []packed.Bitmap
		for position, index := range set.routeIndexes {
			all.Add(uint8(position))
			if variant := w.aged.variants[index]; variant == 0 || w.options.IsMerged {
				byVariant[variant].Add(uint8(position))
			} else {
				groups = append(groups, packed.Bitmap{})
				groups[len(groups)-1].Add(uint8(position))
			}
		}
		groups = slices.DeleteFunc(slices.Concat(byVariant[:], groups), func(members packed.Bitmap) bool { return members.Count() == 0 })
		var origins [1 + ageing.VariantCount]packed.Attestation
		for _, members := range groups {
			last := set.routeIndexes[members.GetLimit()-1]
			hops := w.routes[last].Hops
			origin := &origins[w.aged.variants[last]]
			if origin.Members != all {
				*origin = w.attestHop(set, all, hops, len(hops)-1)
			}
			record := packed.Record{Path: packed.Path{Hops: hops, Template: template}, Set: &set.Set, Members: members}
			for hop := range len(hops) - 1 {
				record.Attestations = append(record.Attestations, w.attestHop(set, members, hops, hop))
			}
			record.Attestations = append(record.Attestations, *origin)
			for position := range members.Positions(packed.MaxSetSize) {
				w.aged.attestations[set.routeIndexes[position]] = record.Attestations
			}
			if _, isKnown := pathKeys[&hops[0]]; !isKnown {
				pathKeys[&hops[0]] = len(pathKeys)
			}
			record.PathKey = pathKeys[&hops[0]]
			chunk = encoder.Append(chunk, &record)
		}
		w.step.Add(len(set.routeIndexes))
	}
	return encoder.Finish(chunk)
}

func (w *workload) attestHop(set *prefixSet, members packed.Bitmap, hops []bgpsec.Hop, hop int) packed.Attestation {
	targetASN := uint32(routerASN)
	if hop > 0 {
		targetASN = hops[hop-1].ASN
	}
	digest := sha256.Sum256(packed.AppendDigestInput(nil, &set.Hash, &members, hops[hop:], targetASN))
	var signatures [1]p256.Signature
	w.keys[hops[hop].ASN-routerASN].batch.SignBatch([][32]byte{digest}, signatures[:])
	return packed.Attestation{Members: members, Signature: signatures[0]}
}

package ingress

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	agedRouteCount   = 950_000
	agedVariantCount = 5
	agedRoundCount   = 16
)

// agedSet holds the members of a set by path. Variant 0 is the path with which the set was first announced.
type agedSet struct {
	*testSet
	origin   packed.Attestation
	variants [agedVariantCount]packed.Bitmap
}

func makeAgedHops(variant int, keyNumber byte) []bgpsec.Hop {
	return []bgpsec.Hop{
		{ASN: peerASN, PCount: 1}, {ASN: peerASN + 10, PCount: 1, SKI: model.SKI{keyNumber}},
		{ASN: peerASN + 20, PCount: uint8(1 + variant)}, {ASN: originASN, PCount: 1},
	}
}

// drawAttestations returns attestations with random signatures.
func drawAttestations(random *rand.ChaCha8, members packed.Bitmap, count int) []packed.Attestation {
	attestations := make([]packed.Attestation, count)
	for index := range attestations {
		attestations[index].Members = members
		_, _ = random.Read(attestations[index].Signature[:])
	}
	return attestations
}

func (f *fixture) storeAgedRoutes(random *rand.ChaCha8, set *agedSet, variant int, members packed.Bitmap) {
	f.table.Update(transition.CauseUpdate, func(tx *rib.Tx) {
		attributes := &policy.Attributes{Hops: makeAgedHops(variant, 0)}
		path := tx.InternPath(f.source, attributes, attributes)
		setID := tx.InternSet(&set.Set, len(set.members))
		group := tx.AddGroup(path, policy.ReasonAccepted, setID, append(drawAttestations(random, members, 3), set.origin))
		for position := range members.Positions(packed.MaxSetSize) {
			tx.Announce(f.source, &rib.Announcement{
				Prefix: set.members[position], Path: path, State: model.RouteValid, Member: rib.Member{Group: group, Position: position},
			})
		}
		tx.ReleaseGroup(group)
		tx.ReleaseSet(setID)
		tx.ReleasePath(path)
	})
}

// storeAgedTable stores whole sets, and then changes the paths of a fifth of the routes one at a time.
func (f *fixture) storeAgedTable(random *rand.ChaCha8, setSize int) []agedSet {
	sets := make([]agedSet, agedRouteCount/setSize)
	var rounds [agedRoundCount][]func()
	for number := range sets {
		set := &sets[number]
		set.testSet = newTestSet(number*setSize, (number+1)*setSize)
		var all packed.Bitmap
		for position := range setSize {
			var member packed.Bitmap
			member.Add(uint8(position))
			all.Merge(&member)
			variant := 0
			if random.Uint64()%5 == 0 {
				variant = 1 + int(random.Uint64()%(agedVariantCount-1))
				round := &rounds[random.Uint64()%agedRoundCount]
				*round = append(*round, func() { f.storeAgedRoutes(random, set, variant, member) })
			}
			set.variants[variant].Merge(&member)
		}
		set.origin = drawAttestations(random, all, 1)[0]
		f.storeAgedRoutes(random, set, 0, all)
	}
	for _, round := range rounds {
		for _, changePath := range round {
			changePath()
		}
	}
	return sets
}

// buildVerifiedResigns returns the batches of a rollover of the second hop.
func (f *fixture) buildVerifiedResigns(random *rand.ChaCha8, sets []agedSet) (batches []*resignBatch) {
	var current *resignBatch
	for _, set := range sets {
		if current == nil || current.isFull() {
			current = f.newResignBatch(nil)
			batches = append(batches, current)
			for variant := range agedVariantCount {
				current.addPath(makeAgedHops(variant, 1))
			}
		}
		for variant, members := range set.variants {
			if members.Count() > 0 {
				current.addItem(int32(variant), &set.Hash, &members, drawAttestations(random, members, 2))
				current.items[len(current.items)-1].isVerified = true
			}
		}
	}
	return batches
}

// BenchmarkCommitPackedResigns measures how long the first rollover of an aged table holds the table's lock.
func BenchmarkCommitPackedResigns(b *testing.B) {
	for _, setSize := range []int{1, 6, packed.MaxSetSize} {
		b.Run(fmt.Sprint("set_size=", setSize), func(b *testing.B) {
			routeCount := agedRouteCount / setSize * setSize
			for range b.N {
				b.StopTimer()
				f := newFixture(b)
				random := rand.NewChaCha8([32]byte{})
				batches := f.buildVerifiedResigns(random, f.storeAgedTable(random, setSize))
				b.StartTimer()
				for _, batch := range batches {
					batch.commit()
				}
				b.StopTimer()
				require.EqualValues(b, routeCount, f.pipeline.GetCounters().ResignCount)
				f.table.Close()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*routeCount), "ns/route")
		})
	}
}

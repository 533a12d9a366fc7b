package rib

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

// announceMember stores a route in a new group, or in that of an earlier call with the same source, set and variant.
func announceMember(
	tx *Tx, source *Source, groups map[[3]int]GroupID, members []bgp.Prefix, position, variant int, state model.RouteState,
) {
	attributes := &policy.Attributes{Hops: []bgpsec.Hop{{ASN: 1, PCount: uint8(1 + variant)}}}
	path := tx.InternPath(source, attributes, attributes)
	key := [3]int{int(source.number), len(members), variant}
	if groups[key] == 0 {
		encoding := packed.AppendSet(nil, members)
		set := tx.InternSet(&packed.Set{Hash: packed.HashSet(encoding), Encoding: encoding}, len(members))
		groups[key] = tx.AddGroup(path, policy.ReasonAccepted, set, []packed.Attestation{{Members: packed.FillBitmap(len(members))}})
	}
	tx.Announce(source, &Announcement{Prefix: members[position], Path: path, State: state, Member: Member{groups[key], uint8(position)}})
}

func TestScansAgreeWithTheRoutesOfEachMember(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	var scan SetScan
	for _, setSize := range []int{2, 63, 64, 65, 200, packed.MaxSetSize} {
		for _, variantCount := range []int{1, 5, 200} {
			_, tx, _ := newTestTable(t)
			sources := []*Source{tx.AddSource("a", false), tx.AddSource("b", false)}
			members := make([]bgp.Prefix, setSize)
			for position := range members {
				members[position] = makePrefix(position)
			}
			groups := map[[3]int]GroupID{}
			states := []model.RouteState{model.RouteValid, model.RouteValid, model.RouteValid, model.RouteInvalid, model.RoutePending}
			announceMember(tx, sources[0], groups, members, 0, 0, model.RouteValid)
			set := tx.GetGroupSet(groups[[3]int{1, setSize, 0}])
			for range 3 * setSize {
				// The second set has the same positions, and the unrelated prefixes spread the indexes over many words.
				chosen := members[:setSize-random.IntN(8)/7]
				announceMember(tx, sources[random.IntN(2)], groups, chosen, random.IntN(len(chosen)), random.IntN(variantCount),
					states[random.IntN(len(states))])
				for range random.IntN(64) {
					tx.addPrefix(makePrefix(packed.MaxSetSize + int(tx.GetIndexLimit())))
				}
			}
			tx.ScanSelectedRoutes(&scan, set)
			checkScan(t, tx, &scan, set, members, func(index Index) Route {
				if best := tx.GetBest(index); best.State == model.RouteValid {
					return best
				}
				return Route{}
			})
			tx.scanSourceRoutes(&scan, set, new(packed.FillBitmap(packed.MaxSetSize)), sources[1])
			checkScan(t, tx, &scan, set, members, func(index Index) Route {
				if tx.GetPredecessor(sources[1], index).State == model.RouteAbsent {
					return tx.GetLatest(sources[1], index)
				}
				return Route{}
			})
		}
	}
}

func checkScan(t *testing.T, tx *Tx, scan *SetScan, set SetID, members []bgp.Prefix, getExpected func(Index) Route) {
	t.Helper()
	expectedGroups, groups := map[GroupID]packed.Bitmap{}, map[GroupID]packed.Bitmap{}
	expectedWords, words := map[int]uint64{}, map[int]uint64{}
	var all, valid, selected packed.Bitmap
	for position, prefix := range members {
		index, isFound := tx.FindPrefix(prefix, 0)
		if !isFound {
			continue
		}
		route := getExpected(index)
		if route.Group == 0 || tx.GetGroupSet(route.Group) != set {
			continue
		}
		bitmap := expectedGroups[route.Group]
		bitmap.Add(uint8(position))
		expectedGroups[route.Group] = bitmap
		expectedWords[int(index/64)] |= 1 << (index % 64)
		all.Add(uint8(position))
		if route.State == model.RouteValid {
			valid.Add(uint8(position))
		}
		if route.IsBest {
			selected.Add(uint8(position))
		}
	}
	for _, group := range scan.Groups {
		groups[group.ID] = group.Members
	}
	for _, word := range tx.AppendMemberWords([]Word{{}}, set, &scan.Members)[1:] {
		words[word.Index] ^= word.Mask
	}
	require.Len(t, scan.Groups, len(expectedGroups))
	require.Equal(t, expectedGroups, groups)
	require.Equal(t, expectedWords, words)
	require.Equal(t, []packed.Bitmap{all, valid, selected}, []packed.Bitmap{scan.Members, scan.valid, scan.selected})
}

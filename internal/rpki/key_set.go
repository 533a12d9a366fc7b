package rpki

import (
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
)

// keySet maintains the union of the router keys of a walk's outputs.
type keySet struct {
	// keys is Result.RouterKeys.
	keys []RouterKey
	// sources lists, by ASN, the outputs that have a key of it.
	sources map[uint32][]*walkOutput
}

func getKeyASN(key *RouterKey) uint32 { return key.ASN }

// SelectKeysByASN returns the part of keys, which are sorted, that belongs to asn.
func SelectKeysByASN(keys []RouterKey, asn uint32) []RouterKey {
	return sortedset.FindGroup(keys, asn, getKeyASN)
}

// replaceOutputs returns Result.ChangedKeyASNs.
func (s *keySet) replaceOutputs(removed, added []*walkOutput) (changedASNs []uint32) {
	if s.sources == nil {
		s.sources = map[uint32][]*walkOutput{}
	}
	var asns []uint32
	for outputIndex, output := range slices.Concat(removed, added) {
		for index, key := range output.keys {
			if index > 0 && output.keys[index-1].ASN == key.ASN {
				continue
			}
			asns = append(asns, key.ASN)
			if outputIndex >= len(removed) {
				s.sources[key.ASN] = append(s.sources[key.ASN], output)
			} else {
				s.sources[key.ASN] = slices.DeleteFunc(s.sources[key.ASN], func(source *walkOutput) bool { return source == output })
			}
		}
	}
	slices.Sort(asns)
	s.keys, changedASNs = sortedset.ReplaceGroups(s.keys, slices.Compact(asns), getKeyASN, s.collectKeys, func(a, b RouterKey) bool {
		return a.compareIdentity(b) == 0 && a.ExpiresAt.Equal(b.ExpiresAt)
	})
	return changedASNs
}

// collectKeys returns the distinct keys of asn, each with the latest of its expiries.
func (s *keySet) collectKeys(asn uint32) (keys []RouterKey) {
	for _, output := range s.sources[asn] {
		keys = append(keys, SelectKeysByASN(output.keys, asn)...)
	}
	if len(keys) == 0 {
		delete(s.sources, asn)
	}
	slices.SortFunc(keys, compareRouterKeys)
	return slices.CompactFunc(keys, func(a, b RouterKey) bool { return a.compareIdentity(b) == 0 })
}

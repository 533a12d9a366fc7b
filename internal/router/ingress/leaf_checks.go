package ingress

import (
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
)

// maxLeafCheckCount is the number of leaves that are hashed together. Their inputs fit in a processor's first cache.
const maxLeafCheckCount = 128

// leafChecks is the part of a verifier that compares leaves with their trees. The leaves of a tree share one item, for its signature.
type leafChecks struct {
	leafDigester bgpsec.Digester
	// leaves has one element for each input of leafDigester.
	leaves []leafCheck
	// recentRoots is direct-mapped by tree. A collision only repeats an item.
	recentRoots [256]rootCheck
	hasRoots    bool
}

type leafCheck struct {
	attestation *packed.Attestation
	// check is a position in verifier.checks.
	check int
}

// rootCheck is the item that verifies the signature of a tree under one key and towards one target.
type rootCheck struct {
	tree      *packed.Tree
	key       *Key
	targetASN uint32
	item      int32
}

// addLeaf adds the check of an attestation of hops[0] that has a tree. It refers to attestation until compareLeaves.
func (v *verifier) addLeaf(key *Key, attestation *packed.Attestation, set *packed.SetHash, hops []bgpsec.Hop, targetASN uint32) {
	tree := attestation.Tree
	v.leaves = append(v.leaves, leafCheck{attestation, len(v.checks)})
	attestation.AddDigestInput(&v.leafDigester, set, hops, targetASN)
	if known := &v.recentRoots[tree.GetCacheIndex()]; known.tree == tree && known.key == key && known.targetASN == targetASN {
		v.checks = append(v.checks, known.item)
	} else {
		*known = rootCheck{tree, key, targetASN, int32(len(v.items))}
		v.hasRoots = true
		v.AddInput(func(dst []byte) []byte { return tree.AppendRootInput(dst, targetASN) })
		v.addCheck(key, &tree.Signature)
	}
	if len(v.leaves) == maxLeafCheckCount {
		v.compareLeaves()
	}
}

// compareLeaves makes the check of each added leaf fail if its tree lacks it.
func (v *verifier) compareLeaves() {
	digests := v.leafDigester.ComputeDigests()
	for index, leaf := range v.leaves {
		if !leaf.attestation.MatchesLeaf(&digests[index]) {
			v.checks[leaf.check] = noPosition
		}
	}
	clear(v.leaves)
	v.leaves = v.leaves[:0]
}

// finishLeaves follows the last addLeaf of a batch.
func (v *verifier) finishLeaves() {
	if v.hasRoots {
		v.compareLeaves()
		clear(v.recentRoots[:])
		v.hasRoots = false
	}
}

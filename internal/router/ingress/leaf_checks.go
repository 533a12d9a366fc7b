package ingress

import (
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// leafChecks turns the check of a leaf into that of its tree's signature, which distinctChecks then verifies once for all leaves.
type leafChecks struct {
	leaves []leafCheck
}

type leafCheck struct {
	attestation *packed.Attestation
	// index is that among the checks of a verifier.
	index     int32
	targetASN uint32
}

// addLeaf refers to attestation until resolveLeaves.
func (c *leafChecks) addLeaf(index int, attestation *packed.Attestation, targetASN uint32) {
	c.leaves = append(c.leaves, leafCheck{attestation, int32(index), targetASN})
}

// resolveLeaves replaces the digest of each leaf with that of its root. It makes the item fail if the tree lacks the leaf.
func (c *leafChecks) resolveLeaves(digests [][32]byte, items []p256.VerifyItem) {
	// recent is direct-mapped by tree, and holds indexes in c.leaves. A collision costs only a hash.
	var recent [256]int32
	for index, leaf := range c.leaves {
		tree := leaf.attestation.Tree
		if !leaf.attestation.MatchesLeaf(&digests[leaf.index]) {
			items[leaf.index].Signature = p256.Signature{} // No key verifies r = 0.
		}
		cached := &recent[tree.GetCacheIndex()]
		if known := &c.leaves[*cached]; index > 0 && known.attestation.Tree == tree && known.targetASN == leaf.targetASN {
			digests[leaf.index] = digests[known.index]
		} else {
			digests[leaf.index] = tree.ComputeRootDigest(leaf.targetASN)
			*cached = int32(index)
		}
	}
	clear(c.leaves)
	c.leaves = c.leaves[:0]
}

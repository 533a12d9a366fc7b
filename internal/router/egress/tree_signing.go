package egress

import (
	"crypto/rand"
	"slices"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/rib"
)

// minTreeLeafCount is the number of attestations in a batch from which they share signatures. Fewer save little, and
// each would need a proof wherever its route is sent alone. See journal/batch-signatures.md.
const minTreeLeafCount = 16

// SetBatchSignatures says whether the attestations that the router makes from now on may share signatures.
func (p *Pipeline) SetBatchSignatures(isEnabled bool) { p.signsTrees.Store(isEnabled) }

// treeBuilder holds the memory in which a batch builds Merkle trees of the router's attestations.
type treeBuilder struct {
	leafDigester bgpsec.Digester
	randomBytes  []byte
	trees        []*packed.Tree
	treeHasher   packed.TreeHasher
}

// queueTrees puts the attestations of b.signerItems in trees of about equal size, and queues the signature of each root.
func (b *batch) queueTrees(queue *signingQueue) {
	const saltLength = len(packed.Salt{})
	treeCount := (len(b.signerItems) + packed.MaxLeafCount - 1) / packed.MaxLeafCount
	randomLength := (treeCount + len(b.signerItems)) * saltLength
	b.randomBytes = slices.Grow(b.randomBytes[:0], randomLength)[:randomLength]
	_, _ = rand.Read(b.randomBytes) // It never fails.
	random := b.randomBytes
	for items := range slices.Chunk(b.signerItems, (len(b.signerItems)+treeCount-1)/treeCount) {
		tree := packed.NewTree(packed.Salt(random), len(items))
		random = random[saltLength:]
		b.trees = append(b.trees, tree)
		for leaf, signer := range items {
			own := b.getOwnAttestation(signer.item)
			own.Tree, own.Leaf, own.Salt = tree, uint8(leaf), packed.Salt(random)
			random = random[saltLength:]
			own.AddDigestInput(&b.leafDigester, &b.sets[signer.set].hash, b.groups[b.items[signer.item].group].Hops, b.sender.peerASN)
		}
		tree.SetLeaves(b.leafDigester.ComputeDigests())
	}
	b.treeHasher.ComputeRoots(b.trees)
	for _, tree := range b.trees {
		queue.AddInput(func(dst []byte) []byte { return tree.AppendRootInput(dst, b.sender.peerASN) })
		queue.addTarget(signatureTarget{signature: &tree.Signature})
	}
	clear(b.trees)
	b.trees = b.trees[:0]
}

// mayLackTreeFormat reports whether the table can have packed routes that the peer cannot verify.
func (s *Sender) mayLackTreeFormat(tx *rib.ReadTx) bool { return !s.sendsTrees && tx.HasTrees() }

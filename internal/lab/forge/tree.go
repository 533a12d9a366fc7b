package forge

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

// This file follows "Batch signatures" in docs/packed-format.md.

const (
	rootLabel           = "\x00\x00\x00\x00Pathseal tree 1"
	nodeSize, leafCount = 16, 32
	proofSize           = 113
	// These are offsets in a proof, which starts with the seed.
	leafOffset, saltOffset, siblingsOffset = 16, 17, 33

	recordTree, leafFlag = 6, 0x80
)

// The mutations of a batch signature. They are PackedMutations.
const (
	LeafOfOtherSet       = "leaf_of_other_set"
	LeafWithOtherSalt    = "leaf_with_other_salt"
	LeafOutsideTree      = "leaf_outside_tree"
	TreeOfOtherTarget    = "tree_of_other_target"
	SpliceUnderOldLeaf   = "splice_under_old_leaf"
	ResignWithBadLeaf    = "resign_with_bad_leaf"
	SignatureOfLeafInput = "signature_of_leaf_input"
)

var treeMutations = []string{
	LeafOfOtherSet, LeafWithOtherSalt, LeafOutsideTree, TreeOfOtherTarget, SpliceUnderOldLeaf, ResignWithBadLeaf, SignatureOfLeafInput,
}

// leafProof is a hop's proof, and the leaf's node that the tree record gets. It is zero for a hop with its own signature.
type leafProof struct {
	isSet  bool
	octets [proofSize]byte
	node   [nodeSize]byte
}

func (p *leafProof) getLeafNumber() byte { return leafCount + p.octets[leafOffset] }

// computeLeafDigest returns the hash of the leaf input of the hop at index.
func (a *Announcement) computeLeafDigest(index int) [sha256.Size]byte {
	proof := &a.proofs[index]
	input := slices.Concat(proof.octets[:nodeSize], []byte{proof.getLeafNumber()}, proof.octets[saltOffset:siblingsOffset])
	return sha256.Sum256(a.appendAttestedRoutes(input, index))
}

// setLeafNode makes the tree of the hop at index have the hop's current attestation.
func (a *Announcement) setLeafNode(index int) {
	digest := a.computeLeafDigest(index)
	a.proofs[index].node = [nodeSize]byte(digest[:])
}

// computeRootDigest returns the hash that the tree's signature must sign.
func (p *leafProof) computeRootDigest(targetASN uint32) [sha256.Size]byte {
	seed, node, number := p.octets[:nodeSize], p.node[:], p.getLeafNumber()
	for sibling := range slices.Chunk(p.octets[siblingsOffset:], nodeSize) {
		children := [2][]byte{sibling, sibling}
		children[number%2] = node
		number /= 2
		digest := sha256.Sum256(slices.Concat(seed, []byte{number}, children[0], children[1]))
		node = digest[:nodeSize]
	}
	return sha256.Sum256(binary.BigEndian.AppendUint32(slices.Concat([]byte(rootLabel), seed, node), targetASN))
}

// appendTreeRecord appends a tree that has only the proof's leaf.
func (p *leafProof) appendTreeRecord(body, signature []byte) []byte {
	number := p.getLeafNumber()
	nodes := map[byte][]byte{number: p.node[:]}
	for sibling := range slices.Chunk(p.octets[siblingsOffset:], nodeSize) {
		nodes[number^1] = sibling
		number /= 2
	}
	var mask uint64
	var values []byte
	for _, number := range slices.Sorted(maps.Keys(nodes)) {
		mask |= 1 << number
		values = append(values, nodes[number]...)
	}
	return slices.Concat(body, []byte{recordTree}, signature, p.octets[:nodeSize], binary.BigEndian.AppendUint64(nil, mask), values)
}

// signLeaf signs the hop at index as a leaf of a random tree, whose root is for targetASN.
func (a *Announcement) signLeaf(index int, key *Key, targetASN uint32) {
	proof := &a.proofs[index]
	proof.isSet = true
	rand.Read(proof.octets[:])
	proof.octets[leafOffset] %= leafCount
	a.Path.Hops[index].SKI = key.SKI
	a.setLeafNode(index)
	key.PrivateKey.SignBatch([][32]byte{proof.computeRootDigest(targetASN)}, a.Path.Signatures[index:index+1])
}

// applyTreeMutation makes every hop a leaf, and gives one of them a defect.
func (f *packedForger) applyTreeMutation(mutation string) (err error) {
	for index := f.origin; index >= 0; index-- {
		f.signLeaf(index, f.getKey(index), f.getTargetASN(index, f.TargetASN))
	}
	origin, key, targetASN := f.origin, f.getKey(f.origin), f.getTargetASN(f.origin, f.TargetASN)
	other := f.cloneAnnouncement()
	switch mutation {
	case LeafOfOtherSet, LeafOutsideTree:
		other.set = f.buildOtherSet()
		other.signLeaf(origin, key, targetASN)
		f.copyAttestation(other, origin)
		if mutation == LeafOutsideTree {
			f.setLeafNode(origin)
		}
	case LeafWithOtherSalt:
		f.proofs[origin].octets[saltOffset] ^= 1
	case TreeOfOtherTarget:
		f.signLeaf(origin, key, targetASN+1)
	case SpliceUnderOldLeaf:
		other.signLeaf(origin, f.unpublished, targetASN)
		other.signLeaf(origin-1, f.getKey(origin-1), f.getTargetASN(origin-1, f.TargetASN))
		f.copyAttestation(other, origin-1)
	case ResignWithBadLeaf:
		f.precedingMessage, err = f.EncodeMessage()
		f.proofs[0].octets[saltOffset] ^= 1
		f.changedCount = 1
	case SignatureOfLeafInput:
		f.proofs[origin].octets[saltOffset] ^= 1
		key.PrivateKey.SignBatch([][32]byte{f.computeLeafDigest(origin)}, f.Path.Signatures[origin:])
	}
	return err
}

// copyAttestation gives the hop at index the signature and the proof that it has in other.
func (a *Announcement) copyAttestation(other *Announcement, index int) {
	a.Path.Signatures[index], a.proofs[index] = other.Path.Signatures[index], other.proofs[index]
}

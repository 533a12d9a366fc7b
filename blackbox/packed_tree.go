//go:build blackbox

package blackbox

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// Constants of "Batch signatures" in docs/packed-format.md, which is the only source of this file.
const (
	featureBatchSignatures = 0x10000
	recordTree, leafFlag   = 6, 0x80
	nodeSize, leafCount    = 16, 32
	rootLabel              = "\x00\x00\x00\x00Pathseal tree 1"
)

// merkleTree is immutable. Nodes holds the given nodes by number.
type merkleTree struct {
	Seed  []byte         `json:"seed"`
	Nodes map[int][]byte `json:"nodes"`
	// signature is in DER.
	signature []byte
}

// treeLeaf is what an attestation has in place of its own signature.
type treeLeaf struct {
	Tree  *merkleTree `json:"tree"`
	Index int         `json:"index"`
	Salt  []byte      `json:"salt"`
}

func (t *merkleTree) hashNode(number int, fields ...[]byte) []byte {
	digest := sha256.Sum256(slices.Concat(t.Seed, []byte{byte(number)}, slices.Concat(fields...)))
	return digest[:nodeSize]
}

// computeNode returns zeros and false if no node at or below number is given.
func (t *merkleTree) computeNode(number int) (node []byte, isPresent bool) {
	if given, isGiven := t.Nodes[number]; isGiven {
		return given, true
	}
	if number < leafCount {
		left, hasLeft := t.computeNode(2 * number)
		if right, hasRight := t.computeNode(2*number + 1); hasLeft || hasRight {
			return t.hashNode(number, left, right), true
		}
	}
	return make([]byte, nodeSize), false
}

func (l *treeLeaf) computeNode(hops []hop, set *prefixSet) []byte {
	return l.Tree.hashNode(leafCount+l.Index, l.Salt, set.Hash[:], hops[0].Members, encodeHops(hops))
}

// computeRootDigest returns nil unless the tree has the leaf of hops[0].
func (l *treeLeaf) computeRootDigest(targetASN uint32, hops []hop, set *prefixSet) []byte {
	if !bytes.Equal(l.computeNode(hops, set), l.Tree.Nodes[leafCount+l.Index]) {
		return nil
	}
	root, _ := l.Tree.computeNode(1)
	digest := sha256.Sum256(slices.Concat([]byte(rootLabel), l.Tree.Seed, root, encodeUint32(targetASN)))
	return digest[:]
}

func (c *cursor) readTree() *merkleTree {
	tree := &merkleTree{signature: convertToDER(c.readBytes(64)), Seed: bytes.Clone(c.readBytes(nodeSize)), Nodes: map[int][]byte{}}
	mask := c.readBytes(8)
	for number := range 2 * leafCount {
		if mask[7-number/8]>>(number%8)&1 == 0 {
			continue
		}
		for ancestor := number / 2; ancestor > 0; ancestor /= 2 {
			requireFormat(tree.Nodes[ancestor] == nil, "node %d is below the given node %d", number, ancestor)
		}
		tree.Nodes[number] = bytes.Clone(c.readBytes(nodeSize))
	}
	requireFormat(len(tree.Nodes) > 0 && tree.Nodes[0] == nil, "tree has the node mask %x", []byte(mask))
	return tree
}

func (c *cursor) readLeaf(trees []*merkleTree) *treeLeaf {
	leaf := &treeLeaf{Tree: trees[c.readInteger(2)], Index: c.readInteger(1), Salt: bytes.Clone(c.readBytes(nodeSize))}
	requireFormat(leaf.Tree.Nodes[leafCount+leaf.Index] != nil, "the node of leaf %d is not given", leaf.Index)
	return leaf
}

// decodeProof returns the leaf that the proof of hops[0] describes.
func decodeProof(hops []hop, set *prefixSet) *treeLeaf {
	proof := cursor(hops[0].Proof)
	tree := &merkleTree{Seed: proof.readBytes(nodeSize), Nodes: map[int][]byte{}}
	leaf := &treeLeaf{Tree: tree, Index: proof.readInteger(1), Salt: proof.readBytes(nodeSize)}
	tree.Nodes[leafCount+leaf.Index] = leaf.computeNode(hops, set)
	for number := leafCount + leaf.Index; number > 1; number /= 2 {
		tree.Nodes[number^1] = proof.readBytes(nodeSize)
	}
	requireFormat(leaf.Index < leafCount && len(proof) == 0, "proof %x has a wrong index or length", hops[0].Proof)
	return leaf
}

// newSingleLeaf returns the only leaf of a tree for hops[0]. Its seed and salt are fixed, so that signatures stay deterministic.
func newSingleLeaf(hops []hop, set *prefixSet) *treeLeaf {
	tree := &merkleTree{Seed: bytes.Repeat([]byte{1}, nodeSize)}
	leaf := &treeLeaf{Tree: tree, Index: 11, Salt: bytes.Repeat([]byte{2}, nodeSize)}
	tree.Nodes = map[int][]byte{leafCount + leaf.Index: leaf.computeNode(hops, set)}
	return leaf
}

// encodeSingleTree returns the tree record for a result of newSingleLeaf.
func encodeSingleTree(h hop) []byte {
	number := leafCount + h.Leaf.Index
	return slices.Concat([]byte{recordTree}, convertFromDER(h.Signature), h.Leaf.Tree.Seed, encodeUint32(1<<h.Leaf.Index), encodeUint32(0),
		h.Leaf.Tree.Nodes[number])
}

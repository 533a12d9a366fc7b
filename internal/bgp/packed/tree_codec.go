package packed

import (
	"encoding/binary"
	"math/bits"

	"golang.org/x/crypto/cryptobyte"

	"pathseal.example/pathseal/internal/crypto/p256"
)

const (
	// leafFlag, in the length octet of an attestation's bitmap, means that a leaf follows in place of a signature.
	leafFlag = 0x80
	// treeHeaderLength is that of a tree record without its nodes.
	treeHeaderLength = 1 + len(p256.Signature{}) + nodeLength + 8
)

// encodedTree is what an Encoder knows about a tree.
type encodedTree struct {
	tree *Tree
	// expected holds the leaves from ExpectLeaves, and defined those of the tree's last record in the open message.
	expected, defined uint64
	number            uint16
}

// treeEncoder writes each tree once per message, with only the nodes that its attestations need.
type treeEncoder struct {
	trees   []encodedTree
	indexes map[*Tree]int32
	// recentIndexes caches indexes.
	recentIndexes [256]int32
	// definedCount is the number of tree records in the open message.
	definedCount uint16
}

// findTree returns the entry of tree, which it adds if there is none.
func (e *treeEncoder) findTree(tree *Tree) *encodedTree {
	recent := &e.recentIndexes[tree.GetCacheIndex()]
	if int(*recent) < len(e.trees) && e.trees[*recent].tree == tree {
		return &e.trees[*recent]
	}
	index, isKnown := e.indexes[tree]
	if !isKnown {
		if e.indexes == nil {
			e.indexes = map[*Tree]int32{}
		}
		index = int32(len(e.trees))
		e.indexes[tree] = index
		e.trees = append(e.trees, encodedTree{tree: tree})
	}
	*recent = index
	return &e.trees[index]
}

// ExpectLeaves names the attestations of the records up to Finish, so that those of one tree share a tree record.
func (e *treeEncoder) ExpectLeaves(attestations []Attestation) {
	for index := range attestations {
		if attestation := &attestations[index]; attestation.Tree != nil {
			e.findTree(attestation.Tree).expected |= getLeafBit(attestation.Leaf)
		}
	}
}

// getMaxTreeLength returns the most octets that defineTree appends for attestations.
func getMaxTreeLength(attestations []Attestation) (length int) {
	for index := range attestations {
		if tree := attestations[index].Tree; tree != nil {
			length += treeHeaderLength + tree.countGivenNodes()*nodeLength
		}
	}
	return length
}

// defineTree returns the number of a tree record that has the attestation's leaf, which it appends if the message has none.
// If isMinimal, a new record has no other expected leaf.
func (e *treeEncoder) defineTree(dst []byte, attestation *Attestation, isMinimal bool) (extended []byte, number uint16) {
	tree := attestation.Tree
	encoded := e.findTree(tree)
	leaves := getLeafBit(attestation.Leaf)
	if encoded.defined&leaves != 0 {
		return dst, encoded.number
	}
	if !isMinimal {
		leaves |= encoded.expected
	}
	encoded.defined, encoded.number = leaves, e.definedCount
	e.definedCount++
	needed := tree.findProofNodes(leaves)
	dst = append(append(append(dst, recordTree), tree.Signature[:]...), tree.seed[:]...)
	for dst = binary.BigEndian.AppendUint64(dst, needed); needed != 0; needed &= needed - 1 {
		node := tree.computeNode(bits.TrailingZeros64(needed))
		dst = append(dst, node[:]...)
	}
	return dst, encoded.number
}

// forgetDefinitions ends a message.
func (e *treeEncoder) forgetDefinitions() {
	for index := range e.trees {
		e.trees[index].defined = 0
	}
	e.definedCount = 0
}

func (e *treeEncoder) forgetTrees() {
	clear(e.trees)
	e.trees = e.trees[:0]
	clear(e.indexes)
}

func (m *Message) parseTree(input *cryptobyte.String) bool {
	tree := &Tree{}
	var nodes []byte
	if !input.CopyBytes(tree.Signature[:]) || !input.CopyBytes(tree.seed[:]) || !input.ReadUint64(&tree.given) ||
		!isValidNodeMask(tree.given) || !input.ReadBytes(&nodes, tree.countGivenNodes()*nodeLength) {
		return false
	}
	for index := range tree.allocateNodes() {
		tree.nodes[index] = Node(nodes[index*nodeLength:])
	}
	m.Trees = append(m.Trees, tree)
	return true
}

func (m *Message) parseLeaf(input *cryptobyte.String, attestation *Attestation) bool {
	var number uint16
	if !input.ReadUint16(&number) || int(number) >= len(m.Trees) || !input.ReadUint8(&attestation.Leaf) {
		return false
	}
	attestation.Tree = m.Trees[number]
	attestation.Signature = p256.Signature{}
	return attestation.Tree.given&getLeafBit(attestation.Leaf) != 0 && input.CopyBytes(attestation.Salt[:])
}

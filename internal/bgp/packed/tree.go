package packed

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// rootLabel starts like label, and differs from it in the fourteenth octet.
const rootLabel = "\x00\x00\x00\x00Pathseal tree 1"

const (
	treeDepth = 5
	// MaxLeafCount is the number of attestations that can share a signature. Node 1 is the root, the children of node n
	// are 2n and 2n+1, and leaf l is node MaxLeafCount+l.
	MaxLeafCount = 1 << treeDepth
	// ProofLength is that of a seed, a leaf index, a salt and one sibling for each level.
	ProofLength = 1 + (2+treeDepth)*nodeLength

	nodeLength = 16
	// A tree of at least minCachingNodeCount given nodes keeps the level of quarterCount nodes, so that a proof takes 5 hashes, not 26.
	quarterCount        = 4
	minCachingNodeCount = 12
)

// Node is a truncated SHA-256. Each input starts with the tree's unpredictable seed and the node's number, so a forgery
// needs a second preimage of one given node, and a collision is of no use (Aguilar-Melchor et al., "Batch Signatures, Revisited").
type Node [nodeLength]byte

// Salt is a random value. That of a leaf keeps a receiver of only the leaf's hash from confirming a guessed route.
type Salt [nodeLength]byte

// Tree is a part of a Merkle tree of one hop's attestations, with the signature of its root. It is immutable once it is signed.
type Tree struct {
	Signature p256.Signature

	seed Salt
	root Node
	// given has bit n if node n is in nodes, which ascend by number. No given node is below another one.
	given uint64
	// nodes can end with nodes 4 to 7, which setNodes has computed.
	nodes []Node
}

// subtreeMasks holds, by node number, the bits of the node and of all below it.
var subtreeMasks = func() (masks [2 * MaxLeafCount]uint64) {
	for number := len(masks) - 1; number > 0; number-- {
		masks[number] |= 1 << number
		masks[number/2] |= masks[number]
	}
	return masks
}()

func getLeafBit(leaf uint8) uint64 { return 1 << (MaxLeafCount + uint(leaf)) }

// NewTree returns an unsigned tree for leafCount leaves, from 1 to MaxLeafCount. seed must be random. SetLeaves completes it.
func NewTree(seed Salt, leafCount int) *Tree {
	return &Tree{seed: seed, given: (1<<leafCount - 1) << MaxLeafCount}
}

func (t *Tree) countGivenNodes() int { return bits.OnesCount64(t.given) }

// SetLeaves takes the first digests, which are those of the leaves' inputs, and returns the others.
func (t *Tree) SetLeaves(digests [][sha256.Size]byte) (remaining [][sha256.Size]byte) {
	t.setNodes(func(index int) Node { return Node(digests[index][:]) })
	return digests[t.countGivenNodes():]
}

// setNodes stores the given nodes, and computes the root.
func (t *Tree) setNodes(getNode func(index int) Node) {
	count := t.countGivenNodes()
	capacity := count
	if count >= minCachingNodeCount {
		capacity += quarterCount
	}
	t.nodes = make([]Node, count, capacity)
	for index := range t.nodes {
		t.nodes[index] = getNode(index)
	}
	for number := quarterCount; len(t.nodes) < capacity; number++ {
		t.nodes = append(t.nodes, t.computeNode(number))
	}
	t.root = t.computeNode(1)
}

func (t *Tree) getGivenNode(number int) *Node {
	return &t.nodes[bits.OnesCount64(t.given&(1<<number-1))]
}

// computeNode returns zeros for a subtree without a given node. number must not be below a given node.
func (t *Tree) computeNode(number int) Node {
	switch t.given & subtreeMasks[number] {
	case 0:
		return Node{}
	case 1 << number:
		return *t.getGivenNode(number)
	}
	if cached := t.countGivenNodes() + number - quarterCount; number >= quarterCount && cached < len(t.nodes) {
		return t.nodes[cached]
	}
	var input [1 + 3*nodeLength]byte
	*(*Salt)(input[:]) = t.seed
	input[nodeLength] = byte(number)
	*(*Node)(input[nodeLength+1:]) = t.computeNode(2 * number)
	*(*Node)(input[2*nodeLength+1:]) = t.computeNode(2*number + 1)
	digest := sha256.Sum256(input[:])
	return Node(digest[:])
}

// isValidNodeMask reports whether given names at least one node, and none below another, which the root would not cover.
func isValidNodeMask(given uint64) bool {
	for inner := uint32(given); inner != 0; inner &= inner - 1 {
		if number := bits.TrailingZeros32(inner); number == 0 || given&subtreeMasks[number] != 1<<number {
			return false
		}
	}
	return given != 0
}

// findProofNodes returns the least nodes that prove leaves, which are bits of t.given.
func (t *Tree) findProofNodes(leaves uint64) uint64 {
	if leaves == t.given {
		return leaves
	}
	needed := leaves
	for number := 2; number < len(subtreeMasks); number++ {
		if below := subtreeMasks[number]; leaves&below == 0 && leaves&subtreeMasks[number^1] != 0 && t.given&below != 0 {
			needed |= 1 << number
		}
	}
	return needed
}

// AppendRootInput appends the octets that the tree's signer signs towards targetASN.
func (t *Tree) AppendRootInput(dst []byte, targetASN uint32) []byte {
	return binary.BigEndian.AppendUint32(append(append(append(dst, rootLabel...), t.seed[:]...), t.root[:]...), targetASN)
}

// ComputeRootDigest returns the digest that Signature signs.
func (t *Tree) ComputeRootDigest(targetASN uint32) [sha256.Size]byte {
	return sha256.Sum256(t.AppendRootInput(make([]byte, 0, sha256.BlockSize), targetASN))
}

// GetCacheIndex returns an octet that is random if the signer is honest.
func (t *Tree) GetCacheIndex() uint8 { return t.seed[0] }

// appendLeafInput appends the octets of the attestation's leaf. hops starts with the signer's.
func (a *Attestation) appendLeafInput(dst []byte, set *SetHash, hops []bgpsec.Hop) []byte {
	octets := a.Members.Encode()
	dst = append(append(append(dst, a.Tree.seed[:]...), MaxLeafCount+a.Leaf), a.Salt[:]...)
	return appendHops(append(append(dst, set[:]...), octets[:]...), hops)
}

func (a *Attestation) getLeafNode() *Node { return a.Tree.getGivenNode(MaxLeafCount + int(a.Leaf)) }

// MatchesLeaf reports whether the attestation's tree has the digest of its input.
func (a *Attestation) MatchesLeaf(digest *[sha256.Size]byte) bool {
	return *a.getLeafNode() == Node(digest[:])
}

// AppendProof appends ProofLength octets that lead from the attestation to its tree's root, or none if it has no tree.
func (a *Attestation) AppendProof(dst []byte) []byte {
	if a.Tree == nil {
		return dst
	}
	dst = append(append(append(dst, a.Tree.seed[:]...), a.Leaf), a.Salt[:]...)
	for number := MaxLeafCount + int(a.Leaf); number > 1; number /= 2 {
		sibling := a.Tree.computeNode(number ^ 1)
		dst = append(dst, sibling[:]...)
	}
	return dst
}

package packed

import (
	"crypto/sha256"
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
	// nodes can end with nodes 4 to 7, which a TreeHasher has computed.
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

// NewTree returns an unsigned tree for leafCount leaves, from 1 to MaxLeafCount. seed must be random. SetLeaves and
// TreeHasher.ComputeRoots complete it.
func NewTree(seed Salt, leafCount int) *Tree {
	return &Tree{seed: seed, given: (1<<leafCount - 1) << MaxLeafCount}
}

func (t *Tree) countGivenNodes() int { return bits.OnesCount64(t.given) }

// SetLeaves takes the digests of the leaves' inputs.
func (t *Tree) SetLeaves(digests [][sha256.Size]byte) {
	for index := range t.allocateNodes() {
		t.nodes[index] = Node(digests[index][:])
	}
}

// allocateNodes returns the number of given nodes, which the caller must set.
func (t *Tree) allocateNodes() (givenCount int) {
	givenCount = t.countGivenNodes()
	if givenCount >= minCachingNodeCount {
		t.nodes = make([]Node, givenCount+quarterCount)
	} else {
		t.nodes = make([]Node, givenCount)
	}
	return givenCount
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
	var input nodeInput
	lower, higher := t.computeNode(2*number), t.computeNode(2*number+1)
	input.setFields(&t.seed, number, &lower, &higher)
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
	return AppendTarget(t.appendRoot(dst), targetASN)
}

func (t *Tree) appendRoot(dst []byte) []byte {
	return append(append(append(dst, rootLabel...), t.seed[:]...), t.root[:]...)
}

// ComputeRootDigest returns the digest that Signature signs.
func (t *Tree) ComputeRootDigest(targetASN uint32) [sha256.Size]byte {
	return sha256.Sum256(t.AppendRootInput(make([]byte, 0, sha256.BlockSize), targetASN))
}

// GetCacheIndex returns an octet that is random if the signer is honest.
func (t *Tree) GetCacheIndex() uint8 { return t.seed[0] }

// appendLeafInput appends the octets of the attestation's leaf. hops starts with the signer's.
func (a *Attestation) appendLeafInput(dst []byte, set *SetHash, hops []bgpsec.Hop) []byte {
	dst = append(append(append(dst, a.Tree.seed[:]...), MaxLeafCount+a.Leaf), a.Salt[:]...)
	return appendAttested(dst, set, &a.Members, hops)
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

package packed

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"pathseal.example/pathseal/internal/crypto/shabatch"
)

// maxHashedTreeCount is the number of trees whose nodes are hashed together. Their roots fill one vector of shabatch.
const maxHashedTreeCount = 16

// nodeInput is the seed, the number and the two children of an inner node.
type nodeInput [1 + 3*nodeLength]byte

func (i *nodeInput) setFields(seed *Salt, number int, lower, higher *Node) {
	*(*Salt)(i[:]) = *seed
	i[nodeLength] = byte(number)
	*(*Node)(i[nodeLength+1:]) = *lower
	*(*Node)(i[2*nodeLength+1:]) = *higher
}

// TreeHasher computes the inner nodes of many trees one level at a time, so that each level is one call of shabatch.
// The zero value is ready.
type TreeHasher struct {
	// values holds the nodes of each tree by number, and known their bits.
	values [][2 * MaxLeafCount]Node
	known  [maxHashedTreeCount]uint64
	// The remaining fields have one element for each node of a level.
	inputs   []nodeInput
	messages [][]byte
	digests  [][sha256.Size]byte
	results  []*Node
}

// ComputeRoots completes trees that have their given nodes.
func (h *TreeHasher) ComputeRoots(trees []*Tree) {
	for chunk := range slices.Chunk(trees, maxHashedTreeCount) {
		h.values = slices.Grow(h.values[:0], len(chunk))[:len(chunk)]
		h.inputs = slices.Grow(h.inputs[:0], len(chunk)*MaxLeafCount/2)[:len(chunk)*MaxLeafCount/2]
		for position, tree := range chunk {
			h.values[position] = [2 * MaxLeafCount]Node{}
			h.known[position] = tree.given
			for index, given := 0, tree.given; given != 0; index, given = index+1, given&(given-1) {
				h.values[position][bits.TrailingZeros64(given)] = tree.nodes[index]
			}
		}
		for first := MaxLeafCount / 2; first > 0; first /= 2 {
			h.hashLevel(chunk, first)
		}
		for position, tree := range chunk {
			values := &h.values[position]
			tree.root = values[1]
			copy(tree.nodes[tree.countGivenNodes():], values[quarterCount:])
		}
	}
}

// hashLevel computes those of the nodes from first to 2*first-1 that have a known child.
func (h *TreeHasher) hashLevel(trees []*Tree, first int) {
	h.messages, h.results = h.messages[:0], h.results[:0]
	for position, tree := range trees {
		values, known := &h.values[position], &h.known[position]
		for number := first; number < 2*first; number++ {
			if *known>>(2*number)&3 != 0 {
				*known |= 1 << number
				input := &h.inputs[len(h.messages)]
				input.setFields(&tree.seed, number, &values[2*number], &values[2*number+1])
				h.messages = append(h.messages, input[:])
				h.results = append(h.results, &values[number])
			}
		}
	}
	h.digests = slices.Grow(h.digests[:0], len(h.messages))[:len(h.messages)]
	shabatch.Sum(h.messages, h.digests)
	for index, result := range h.results {
		*result = Node(h.digests[index][:])
	}
}

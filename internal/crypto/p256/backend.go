package p256

import (
	"sync"
	"unsafe"

	"pathseal.example/pathseal/internal/base/pool"
)

// An entry is an affine point (x, y) in Montgomery form. It fills a cache line.
type entry = [2]words

const entryBytes = 64

// A reference is the address of an entry, plus 1 if the point is to be negated.
// It does not keep the entry alive, and the entry must not be on a stack.
type reference = uintptr

func makeReference(point *entry) reference {
	return reference(unsafe.Pointer(point))
}

// A ring is arithmetic modulo one prime on slices of elements of type E, each
// of which holds one value per lane.
type ring[E any] struct {
	*modulus
	mul   func(z, x, y []E)      // z = x*y/R
	load  func(z []E, x []words) // x must be reduced
	store func(z []words, x []E) // z is fully reduced
	// scalar is the same ring with one lane, or nil if this ring has one lane.
	scalar *ring[words]
}

// A backend is the arithmetic that the curve logic is written over. Operations
// are element-wise over the length of the output, which may be one of the
// inputs. All except gather run in constant time.
type backend[E any] struct {
	name      string
	laneCount int
	// stripLength is the number of elements per call in affine additions: enough
	// to amortize the call and few enough to stay in the L1 cache.
	stripLength int
	// minAffineLength is the number of element additions from which affine
	// formulas with one shared inversion are faster than XYZZ formulas.
	minAffineLength int
	// chainCount is the number of independent elements that hides the latency of a multiplication.
	chainCount int
	// signingWindowBits is the width of a window that fills one block of selectSecret.
	signingWindowBits int

	field, order ring[E]

	square    func(z, x []E)       // z = x*x/R mod p
	add, sub  func(z, x, y []E)    // z = x + y and z = x - y mod p
	mulSub    func(z, x, y, a []E) // z = x*y/R - a mod p
	squareSub func(z, x, a, b []E) // z = x*x/R - a - 2b mod p

	// recode writes the references of one input per lane to rowCount rows of
	// output. Rows beyond the last digit of a lane get arbitrary values.
	recode func(output []reference, stride, rowCount int, inputs []recodeInput)
	// gather loads one referenced point per lane. Its outputs, like those of
	// selectSecret, must not be both factors of one product.
	gather func(x, y []E, references []reference)
	// selectSecret loads one point per lane from a block of a signing table.
	selectSecret func(x, y []E, window []entry, digits []reference)
	// arrangeSecret, if set, converts a block of a signing table to selectSecret's layout.
	arrangeSecret func(window []entry)

	// scalar is the one-lane backend for serial work. It may be this backend.
	scalar *backend[words]

	workspaces                       pool.Pool[workspace[E]]
	signingTable, packedSigningTable struct {
		once  sync.Once
		table *table
	}
	fillers     *fillers
	fillersOnce sync.Once
}

// An engine is a backend with its element type hidden.
type engine interface {
	getName() string
	verifyBatch(cache *tableCache, items []VerifyItem) (aggregateFailed bool)
	signBatch(key *PrivateKey, digests [][32]byte, signatures []Signature, hints []Hint)
	buildTable(point *entry, layout tableLayout) *table
	buildTables(points []entry, layout tableLayout) []*table
}

func (b *backend[E]) getName() string { return b.name }

// getEngines returns the engines that this processor supports, fastest first.
var getEngines = sync.OnceValue(func() []engine {
	return append(newAssemblyEngines(), newPortableBackend())
})

// countElements returns the number of elements that hold valueCount values.
func (b *backend[E]) countElements(valueCount int) int {
	return (valueCount + b.laneCount - 1) / b.laneCount
}

// getLimbs returns the memory of an element: each limb in turn, for every lane.
func getLimbs[E any](element *E) []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Pointer(element)), unsafe.Sizeof(*element)/8)
}

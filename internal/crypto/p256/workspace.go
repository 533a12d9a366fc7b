package p256

// An arena is a stack allocator that reuses its memory between batches.
type arena[T any] struct {
	buffer []T
	used   int
	// peak is the highest value of used, and replaced holds the outgrown buffers, since the last reset.
	peak     int
	replaced [][]T
}

// allocate returns count values with arbitrary contents. When the buffer grows,
// earlier allocations stay valid in the previous buffer.
func (a *arena[T]) allocate(count int) []T {
	start := a.used
	a.used += count
	a.peak = max(a.peak, a.used)
	if a.used > len(a.buffer) {
		a.replaced = append(a.replaced, a.buffer)
		a.buffer = make([]T, a.used+a.used/4)
	}
	return a.buffer[start:a.used:a.used]
}

// releaseTo frees everything allocated since a.used was equal to used.
func (a *arena[T]) releaseTo(used int) { a.used = used }

func (a *arena[T]) reset() { a.used, a.peak, a.replaced = 0, 0, nil }

// erase zeroes everything allocated since the last reset.
func (a *arena[T]) erase() {
	for _, buffer := range a.replaced {
		clear(buffer)
	}
	clear(a.buffer[:a.peak])
}

// A workspace is a backend with the scratch memory of one goroutine.
type workspace[E any] struct {
	*backend[E]
	one E // R mod p in every lane

	elements   arena[E]
	values     arena[words]
	entries    arena[entry]
	references arena[reference]

	recodeInputs    []recodeInput // one per lane
	stripReferences []reference   // one per lane of a strip
	strips          []strip
	rowLengths      []int
	jobsByTier      [tierCount][]verifyJob
	jobs            []verifyJob
	// hintedItems and singleItems await aggregate and single verification.
	hintedItems, singleItems []*VerifyItem
	aggregateScratch
	// exceptionalLanes lists the lanes that made the last operation fail.
	exceptionalLanes []int
}

func (b *backend[E]) acquireWorkspace() *workspace[E] {
	w := b.workspaces.Get()
	if w.backend != nil {
		return w
	}
	w.backend = b
	w.recodeInputs = make([]recodeInput, b.laneCount)
	w.stripReferences = make([]reference, b.stripLength*b.laneCount)
	w.one = w.repeatValue(&b.field, &fieldPrime.r, 1)[0]
	return w
}

func (w *workspace[E]) release() {
	w.reset()
	w.workspaces.Put(w)
}

// reset frees all scratch memory for reuse.
func (w *workspace[E]) reset() {
	w.elements.reset()
	w.values.reset()
	w.entries.reset()
	w.references.reset()
	w.exceptionalLanes = w.exceptionalLanes[:0]
}

// eraseSecrets is reset after signing. Any value derived from a nonce reveals the private key.
func (w *workspace[E]) eraseSecrets() {
	w.elements.erase()
	w.values.erase()
	w.references.erase()
	w.reset()
}

func fillSlice[T any](destination []T, value *T) []T {
	for i := range destination {
		destination[i] = *value
	}
	return destination
}

// repeatValue returns length elements with value in every lane.
func (w *workspace[E]) repeatValue(r *ring[E], value *words, length int) []E {
	defer w.values.releaseTo(w.values.used)
	elements := w.elements.allocate(length)
	r.load(elements[:1], fillSlice(w.values.allocate(w.laneCount), value))
	fillSlice(elements[1:], &elements[0])
	return elements
}

// loadValues converts values, whose count is a multiple of laneCount.
func (w *workspace[E]) loadValues(r *ring[E], values []words) []E {
	elements := w.elements.allocate(len(values) / w.laneCount)
	r.load(elements, values)
	return elements
}

func (w *workspace[E]) storeValues(r *ring[E], elements []E) []words {
	values := w.values.allocate(len(elements) * w.laneCount)
	r.store(values, elements)
	return values
}

// recordZeroLanes adds the lanes in which x is zero mod p to exceptionalLanes.
// x starts at element index offset of a matrix with width elements per row.
func (w *workspace[E]) recordZeroLanes(x []E, offset, width int) {
	defer w.values.releaseTo(w.values.used)
	for i, value := range w.storeValues(&w.field, x) {
		if isZero(&value) {
			w.exceptionalLanes = append(w.exceptionalLanes, (offset*w.laneCount+i)%(width*w.laneCount))
		}
	}
}

// invertAll replaces each value v in x by numerator/v, with one division and
// three multiplications per value. The numerator R^2 gives the inverse in
// Montgomery form. If any value is zero, it returns false and leaves x intact.
func (w *workspace[E]) invertAll(r *ring[E], x []E, numerator *words) bool {
	return invertTree(r, x, &w.elements, func(root []E) bool {
		defer w.values.releaseTo(w.values.used)
		lanes := w.storeValues(r, root)
		ok := invertTree(r.scalar, lanes, &w.values, func(product []words) bool {
			if isZero(&product[0]) {
				return false
			}
			r.divide(&product[0], numerator, &product[0])
			return true
		})
		r.load(root, lanes)
		return ok
	})
}

// invertTree is Montgomery's simultaneous inversion arranged as a product tree,
// so that the multiplications of each level are independent.
func invertTree[E any](r *ring[E], x []E, scratch *arena[E], invertRoot func(root []E) bool) bool {
	if len(x) == 1 {
		return invertRoot(x)
	}
	defer scratch.releaseTo(scratch.used)
	half := len(x) / 2
	low, high, unpaired := x[:half], x[half:2*half], x[2*half:]
	products := scratch.allocate(len(x) - half)
	r.mul(products[:half], low, high)
	copy(products[half:], unpaired)
	if !invertTree(r, products, scratch, invertRoot) {
		return false
	}
	copy(unpaired, products[half:])
	inverseLow := scratch.allocate(half)
	r.mul(inverseLow, products, high)
	r.mul(high, products, low)
	copy(low, inverseLow)
	return true
}

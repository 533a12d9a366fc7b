package p256

import "unsafe"

// newPortableBackend returns the one-lane backend in pure Go.
func newPortableBackend() *backend[words] {
	p := &fieldPrime
	b := &backend[words]{
		name:              "portable",
		laneCount:         1,
		stripLength:       32,
		minAffineLength:   40,
		chainCount:        1,
		signingWindowBits: 5,
		field:             newPortableRing(p),
		order:             newPortableRing(&groupOrder),
		add:               mapElements(p.add),
		sub:               mapElements(p.sub),
		mulSub:            mulSubPortable,
		squareSub:         squareSubPortable,
		recode:            recodePortable,
		gather:            gatherPortable,
		selectSecret:      selectPortable,
	}
	b.square = func(z, x []words) { b.field.mul(z, x, x) }
	b.scalar = b
	return b
}

func newPortableRing(m *modulus) ring[words] {
	copyWords := func(z, x []words) { copy(z, x) }
	return ring[words]{modulus: m, mul: mapElements(m.mul), load: copyWords, store: copyWords}
}

func mapElements(operation func(z, x, y *words)) func(z, x, y []words) {
	return func(z, x, y []words) {
		for i := range z {
			operation(&z[i], &x[i], &y[i])
		}
	}
}

func mulSubPortable(z, x, y, a []words) {
	for i := range z {
		var t words
		fieldPrime.mul(&t, &x[i], &y[i])
		fieldPrime.sub(&z[i], &t, &a[i])
	}
}

func squareSubPortable(z, x, a, b []words) {
	for i := range z {
		var t words
		fieldPrime.mul(&t, &x[i], &x[i])
		fieldPrime.sub(&t, &t, &a[i])
		fieldPrime.sub(&t, &t, &b[i])
		fieldPrime.sub(&z[i], &t, &b[i])
	}
}

func gatherPortable(x, y []words, references []reference) {
	for i := range x {
		// The caller keeps the entry alive, and neither heap nor mapped memory moves.
		address := references[i] &^ 1
		point := *(**entry)(unsafe.Pointer(&address))
		x[i] = point[0]
		fieldPrime.negateIf(&y[i], &point[1], uint64(references[i]&1))
	}
}

func selectPortable(x, y []words, window []entry, digits []reference) {
	for i := range x {
		index := getEntryIndex(digits[i], window)
		x[i], y[i] = scanWindow(window, 0, index), scanWindow(window, 1, index)
		fieldPrime.negateIf(&y[i], &y[i], uint64(digits[i]&1))
	}
}

// scanWindow returns window[index][coordinate], reading every entry.
func scanWindow(window []entry, coordinate int, index uint64) words {
	var z0, z1, z2, z3 uint64
	for i := range window {
		mask := uint64(int64((uint64(i)^index)-1) >> 63)
		x := &window[i][coordinate]
		z0, z1, z2, z3 = z0|x[0]&mask, z1|x[1]&mask, z2|x[2]&mask, z3|x[3]&mask
	}
	return words{z0, z1, z2, z3}
}

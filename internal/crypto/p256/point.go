package p256

// xyzzPoints holds one point (x/zz, y/zzz) per lane, where zz^3 = zzz^2.
//
// The addition formula is incomplete: adding P to P or -P gives zz = 0. Every
// later operation multiplies zz, so one final test detects such a lane.
type xyzzPoints[E any] struct{ x, y, zz, zzz []E }

// convertToXYZZ takes ownership of the affine coordinates x and y.
func (w *workspace[E]) convertToXYZZ(x, y []E) xyzzPoints[E] {
	return xyzzPoints[E]{x, y, fillSlice(w.elements.allocate(len(x)), &w.one), fillSlice(w.elements.allocate(len(x)), &w.one)}
}

// sliceElements returns the elements of p from start to end.
func (p *xyzzPoints[E]) sliceElements(start, end int) xyzzPoints[E] {
	return xyzzPoints[E]{p.x[start:end], p.y[start:end], p.zz[start:end], p.zzz[start:end]}
}

// addMixed adds the affine points (x, y) to the first len(x) elements of sum and
// overwrites x and y. It is madd-2008-s of the Explicit-Formulas Database.
func (w *workspace[E]) addMixed(sum *xyzzPoints[E], x, y []E) {
	defer w.elements.releaseTo(w.elements.used)
	length := len(x)
	mul := w.field.mul
	x1, y1, zz, zzz := sum.x[:length], sum.y[:length], sum.zz[:length], sum.zzz[:length]
	p := x
	r := y
	pp := w.elements.allocate(length)
	q := w.elements.allocate(length)
	w.mulSub(p, x, zz, x1)
	w.mulSub(r, y, zzz, y1)
	w.square(pp, p)
	ppp := p
	mul(ppp, p, pp)
	mul(q, x1, pp)
	mul(zz, zz, pp)
	w.squareSub(x1, r, ppp, q)
	mul(y1, y1, ppp)
	w.sub(q, q, x1)
	mul(zzz, zzz, ppp)
	w.mulSub(y1, r, q, y1)
}

// addPoints adds other to the first elements of sum and overwrites other. It is
// add-2008-s: addMixed with the denominators of other moved into sum.
func (w *workspace[E]) addPoints(sum, other *xyzzPoints[E]) {
	target := sum.sliceElements(0, len(other.x))
	mul := w.field.mul
	mul(target.x, target.x, other.zz)
	mul(target.y, target.y, other.zzz)
	w.addMixed(sum, other.x, other.y)
	mul(target.zz, target.zz, other.zz)
	mul(target.zzz, target.zzz, other.zzz)
}

// doublePoints doubles every point. It is dbl-2008-s-1 with a = -3.
func (w *workspace[E]) doublePoints(points *xyzzPoints[E]) {
	defer w.elements.releaseTo(w.elements.used)
	length := len(points.x)
	mul := w.field.mul
	u := w.elements.allocate(length)
	v := w.elements.allocate(length)
	m := w.elements.allocate(length)
	t := w.elements.allocate(length)
	w.add(u, points.y, points.y)
	w.sub(m, points.x, points.zz)
	w.add(t, points.x, points.zz)
	w.square(v, u)
	mul(t, m, t)
	mul(u, u, v) // (2y)^3
	w.add(m, t, t)
	w.add(m, m, t) // 3(x^2 - zz^2)
	mul(points.zz, points.zz, v)
	mul(v, points.x, v) // x(2y)^2
	mul(points.zzz, points.zzz, u)
	clear(t)
	w.squareSub(points.x, m, t, v)
	mul(u, u, points.y)
	w.sub(v, v, points.x)
	w.mulSub(points.y, m, v, u)
}

// convertToAffine replaces points.x and points.y by affine coordinates. It
// returns false and records the exceptional lanes if there are any.
func (w *workspace[E]) convertToAffine(points *xyzzPoints[E]) bool {
	if !w.invertAll(&w.field, points.zzz, &fieldPrime.rSquared) {
		w.recordZeroLanes(points.zzz, 0, len(points.zzz))
		return false
	}
	w.field.mul(points.y, points.y, points.zzz)
	w.field.mul(points.zz, points.zz, points.zzz) // 1/z
	w.square(points.zz, points.zz)
	w.field.mul(points.x, points.x, points.zz)
	return true
}

// normalizePoints is convertToAffine followed by storeEntries.
func (w *workspace[E]) normalizePoints(output []entry, points *xyzzPoints[E]) bool {
	if !w.convertToAffine(points) {
		return false
	}
	w.storeEntries(output, points.x, points.y)
	return true
}

// storeIntegers takes the coordinates x out of Montgomery form, in place, and returns their values.
func (w *workspace[E]) storeIntegers(x []E) []words {
	defer w.elements.releaseTo(w.elements.used)
	w.field.mul(x, x, w.repeatValue(&w.field, &words{1}, len(x)))
	return w.storeValues(&w.field, x)
}

// storeEntries writes the first len(output) lanes of the affine points (x, y).
func (w *workspace[E]) storeEntries(output []entry, x, y []E) {
	defer w.values.releaseTo(w.values.used)
	xValues, yValues := w.storeValues(&w.field, x), w.storeValues(&w.field, y)
	for i := range output {
		output[i][0], output[i][1] = xValues[i], yValues[i]
	}
}

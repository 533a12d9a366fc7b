//go:build !purego

package p256

import "testing"

func findBackend[E any](t *testing.T, name string) *backend[E] {
	for _, e := range getEngines() {
		if e.getName() == name {
			return e.(*backend[E])
		}
	}
	t.Skipf("this processor does not support the %s backend", name)
	return nil
}

func TestADXArithmetic(t *testing.T) {
	checkBackendArithmetic(t, findBackend[words](t, "amd64-adx"))
}

func TestIFMAArithmetic(t *testing.T) {
	checkBackendArithmetic(t, findBackend[ifmaElement](t, "avx512-ifma"))
}

func TestPartlyReducedZeroIsDetected(t *testing.T) {
	w := findBackend[ifmaElement](t, "avx512-ifma").acquireWorkspace()
	x := w.loadValues(&w.field, generateBoundaryValues(newRandom(1), bigPrime, 8))
	w.sub(x, x, x)
	if x[0] == (ifmaElement{}) {
		t.Fatal("x - x has zero limbs, expected a nonzero multiple of p")
	}
	if w.invertAll(&w.field, x, &fieldPrime.r) {
		t.Error("invertAll accepted a multiple of p")
	}
	if w.recordZeroLanes(x, 0, 1); len(w.exceptionalLanes) != 8 {
		t.Errorf("zero lanes = %v, expected all 8", w.exceptionalLanes)
	}
}

func TestIFMALimbsFit52Bits(t *testing.T) {
	w := findBackend[ifmaElement](t, "avx512-ifma").acquireWorkspace()
	random := newRandom(2)
	generateExtremeLimbs := func() []ifmaElement {
		var x ifmaElement
		for i := range 5 * 8 {
			x[i/8][i%8] = (random.Uint64N(3) - 1) & (1<<52 - 1)
		}
		return []ifmaElement{x}
	}
	for range 5000 {
		x, y, z := generateExtremeLimbs(), generateExtremeLimbs(), make([]ifmaElement, 5)
		w.sub(z[:1], x, y)
		w.add(z[1:2], x, y)
		w.mulSub(z[2:3], x, z, y)
		w.squareSub(z[3:4], z, x, y)
		w.field.mul(z[4:], x, z)
		for operation, result := range z {
			for i := range 5 * 8 {
				if limb := result[i/8][i%8]; limb>>52 != 0 || i/8 == 4 && limb>>50 != 0 {
					t.Fatalf("operation %d on %x, %x: limb %d = %x exceeds its bound", operation, x, y, i/8, limb)
				}
			}
		}
	}
}

//go:build !amd64 || purego

package p256

func newAssemblyEngines() []engine { return nil }

func prefetchEntries([]reference) {}

func stepPacked(zeta, f, g int64) (nextZeta, nextF, nextG int64) {
	return stepPackedPortable(zeta, f, g)
}

func combineLimbs(z, x, y, m *[5]int64, xFactor, yFactor, mFactor int64) {
	combineLimbsPortable(z, x, y, m, xFactor, yFactor, mFactor)
}

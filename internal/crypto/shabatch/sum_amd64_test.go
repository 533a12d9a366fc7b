//go:build !purego

package shabatch

import "testing"

func disableAVX512(t testing.TB) {
	previous := hasAVX512
	t.Cleanup(func() { hasAVX512 = previous })
	hasAVX512 = false
}

func TestSumWithoutAVX512(t *testing.T) {
	disableAVX512(t)
	TestSumMatchesStandardLibrary(t)
	TestSumDoesNotAllocate(t)
}

func BenchmarkSumWithoutAVX512(b *testing.B) {
	disableAVX512(b)
	BenchmarkSum(b)
}

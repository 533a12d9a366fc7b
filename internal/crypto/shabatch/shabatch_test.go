package shabatch

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func generateMessages(count int, computeLength func(i int) int) [][]byte {
	random := rand.NewChaCha8([32]byte{})
	messages := make([][]byte, count)
	for i := range messages {
		messages[i] = make([]byte, computeLength(i))
		_, _ = random.Read(messages[i])
	}
	return messages
}

func TestSumMatchesStandardLibrary(t *testing.T) {
	for _, step := range []int{1, 397} { // Every length below 1200, ordered and mixed.
		messages := generateMessages(1200, func(i int) int { return i * step % 1200 })
		for _, batchLength := range []int{1, 10, 11, 16, 17, 27, 256, 257, 1200} {
			for batch := range slices.Chunk(messages, batchLength) {
				digests := make([][32]byte, len(batch))
				Sum(batch, digests)
				for i, message := range batch {
					if expected := sha256.Sum256(message); digests[i] != expected {
						t.Fatalf("batch of %d, %d-byte message: digest = %x, expected %x", batchLength, len(message), digests[i], expected)
					}
				}
			}
		}
	}
}

func TestSumDoesNotAllocate(t *testing.T) {
	messages := generateMessages(64, func(i int) int { return 9 * i })
	digests := make([][32]byte, 64)
	if allocations := testing.AllocsPerRun(10, func() { Sum(messages, digests) }); allocations != 0 {
		t.Errorf("%v allocations, expected 0", allocations)
	}
}

func BenchmarkSum(b *testing.B) {
	for _, count := range []int{11, 16, 64, 256} {
		messages := generateMessages(count, func(i int) int { return 18 + i%5*99 })
		digests := make([][32]byte, count)
		for i, sum := range []func([][]byte, [][32]byte){sumSerially, Sum} {
			b.Run(fmt.Sprintf("batch=%d/vectorized=%t", count, i == 1), func(b *testing.B) {
				for b.Loop() {
					sum(messages, digests)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/message")
			})
		}
	}
}

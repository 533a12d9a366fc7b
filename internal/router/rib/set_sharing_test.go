package rib

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSetsThatShareBlocksChangeIndependently(t *testing.T) {
	const setCount, limit = 4, 2 * setBlockSize
	random := rand.New(rand.NewPCG(1, 2))
	var cache BlockCache
	var sets [setCount]Set
	var models [setCount]map[Index]bool
	sharedCount := 0
	for step := range 5000 {
		number, other := random.IntN(setCount), random.IntN(setCount)
		set, index := &sets[number], Index(random.IntN(4)*limit/4)
		switch operation := random.IntN(20); {
		case step < setCount || operation == 0:
			number = step % setCount
			sets[number], models[number] = Set{}, map[Index]bool{}
		case operation == 1 && step%10 == 0:
			set.AddBelow(setBlockSize)
			for added := range Index(setBlockSize) {
				models[number][added] = true
			}
		case operation == 2:
			set.AddSet(&sets[other])
			for added := range models[other] {
				models[number][added] = true
			}
		case operation < 7:
			set.Add(index)
			models[number][index] = true
		case operation < 11:
			set.Remove(index)
			delete(models[number], index)
		default:
			set.ShareBlock(int(index/64), &cache)
			if number != other && len(set.blocks) > 1 && len(sets[other].blocks) > 1 && set.blocks[1] != nil &&
				set.blocks[1] == sets[other].blocks[1] {
				sharedCount++
			}
		}
		for number := range sets {
			require.Equal(t, len(models[number]), sets[number].Len())
			for index := Index(0); index < limit; index += limit / 8 {
				require.Equal(t, models[number][index], sets[number].Contains(index))
			}
		}
	}
	require.Positive(t, sharedCount)
}

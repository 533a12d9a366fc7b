package pool

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPoolDropsOnlyUnusedObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool[int]
		pool.Put(new(1))
		pool.Put(new(2))
		for range 10 {
			pool.Put(pool.Get())
			time.Sleep(trimInterval / 3)
		}
		if first, second := *pool.Get(), *pool.Get(); first != 2 || second != 0 {
			t.Errorf("Get returned %d and %d, expected the used object 2 and a new one", first, second)
		}
	})
}

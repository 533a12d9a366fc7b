package ledger

import (
	"hash/maphash"
	"iter"
	"maps"
)

// shardCount keeps the copy that one write makes at about 2,100 of ten years' 540,000 keys.
const shardCount = 256

var shardSeed = maphash.MakeSeed()

// editToken identifies the State under construction. It may modify what it has copied.
type editToken struct{ _ byte }

// table is a copy-on-write map. Its zero value is empty.
type table[K comparable, V any] struct {
	owner  *editToken
	shards *[shardCount]shard[K, V]
}

type shard[K comparable, V any] struct {
	owner  *editToken
	values map[K]V
}

func (t table[K, V]) getShard(key K) map[K]V {
	if t.shards == nil {
		return nil
	}
	return t.shards[maphash.Comparable(shardSeed, key)%shardCount].values
}

func (t table[K, V]) getValue(key K) V { return t.getShard(key)[key] }

func (t *table[K, V]) setValue(token *editToken, key K, value V) {
	t.editShard(token, key)[key] = value
}

// editShard returns the shard of key, after copying it if token does not own it.
func (t *table[K, V]) editShard(token *editToken, key K) map[K]V {
	if t.owner != token {
		copied := new([shardCount]shard[K, V])
		if t.shards != nil {
			*copied = *t.shards
		}
		*t = table[K, V]{token, copied}
	}
	target := &t.shards[maphash.Comparable(shardSeed, key)%shardCount]
	if target.owner != token {
		values := make(map[K]V, len(target.values)+1)
		maps.Copy(values, target.values)
		*target = shard[K, V]{token, values}
	}
	return target.values
}

func (t *table[K, V]) deleteValue(token *editToken, key K) {
	if _, exists := t.getShard(key)[key]; exists {
		delete(t.editShard(token, key), key)
	}
}

// iterateItems yields the keys and values in no defined order.
func (t table[K, V]) iterateItems() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for index := 0; t.shards != nil && index < shardCount; index++ {
			for key, value := range t.shards[index].values {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

package ledger

import (
	"hash/maphash"
	"iter"
	"maps"
)

// shardCount keeps the copy that one write makes at about 2,100 of ten years' 540,000 keys.
const shardCount = 256

// maxUnshardedCount is the size up to which a table has one shard. A process may hold the small tables of thousands of members.
const maxUnshardedCount = 64

var shardSeed = maphash.MakeSeed()

// editToken identifies the State under construction. It may modify what it has copied.
type editToken struct{ _ byte }

// table is a copy-on-write map. Its zero value is empty.
type table[K comparable, V any] struct {
	owner *editToken
	// shards has the length 0, 1 or shardCount.
	shards []shard[K, V]
}

type shard[K comparable, V any] struct {
	owner  *editToken
	values map[K]V
}

func (t table[K, V]) getShard(key K) map[K]V {
	if t.shards == nil {
		return nil
	}
	return t.selectShard(key).values
}

func (t table[K, V]) selectShard(key K) *shard[K, V] {
	return &t.shards[maphash.Comparable(shardSeed, key)&uint64(len(t.shards)-1)]
}

func (t table[K, V]) getValue(key K) V { return t.getShard(key)[key] }

func (t *table[K, V]) setValue(token *editToken, key K, value V) {
	t.editShard(token, key)[key] = value
}

// editShard returns the shard of key, after copying it if token does not own it.
func (t *table[K, V]) editShard(token *editToken, key K) map[K]V {
	if len(t.shards) == 1 && len(t.shards[0].values) >= maxUnshardedCount {
		values := t.shards[0].values
		*t = table[K, V]{token, make([]shard[K, V], shardCount)}
		for otherKey, value := range values {
			t.setValue(token, otherKey, value)
		}
	} else if t.owner != token {
		copied := make([]shard[K, V], max(len(t.shards), 1))
		copy(copied, t.shards)
		*t = table[K, V]{token, copied}
	}
	target := t.selectShard(key)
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
		for _, current := range t.shards {
			for key, value := range current.values {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// ownedValue is a large value of a table, which its owner changes in place.
type ownedValue[V any] struct {
	owner *editToken
	value V
}

// editValue returns the value of key, after copying or adding it if token does not own it.
func editValue[K comparable, V any](t *table[K, *ownedValue[V]], token *editToken, key K) (value *V, isCopied bool) {
	stored := t.getValue(key)
	if stored != nil && stored.owner == token {
		return &stored.value, false
	}
	copied := &ownedValue[V]{owner: token}
	if stored != nil {
		copied.value = stored.value
	}
	t.setValue(token, key, copied)
	return &copied.value, true
}

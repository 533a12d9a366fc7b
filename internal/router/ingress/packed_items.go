package ingress

import (
	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/rib"
)

// noPosition ends a list of positions, and is the entry.item of a route that is not packed.
const noPosition = -1

// maxMergeVisitCount bounds the members that mergeGroups visits in one transaction.
const maxMergeVisitCount = 16 << 10

// packedSet is a copy of a canonical prefix set.
type packedSet struct {
	packed.Set
	size int
	// id is set during a commit, once a route needs it.
	id rib.SetID
}

// packedItem holds the attestations that packed entries with one path and set share.
type packedItem struct {
	path, set, attestationOffset int32
	// attested holds the members that every attestation selects.
	attested packed.Bitmap
	// firstCheck is the position of the most recent hop among the checks of a verifier, or noPosition.
	firstCheck int32
	// lastGroup starts the list of the item's groups during a commit.
	lastGroup int32

	// An item that was copied from the table has its group, and the previous item with the same path and set.
	stored   rib.GroupID
	previous int32
}

// itemGroup is the stored form of an item after one decision of the import policy.
type itemGroup struct {
	id                 rib.GroupID
	accepted, previous int32
}

// storedKey is what routes that are copied from the table must share in order to share an item.
type storedKey struct {
	path rib.PathID
	set  rib.SetID
}

// packedData is the part of a batch that holds the signatures of packed entries.
type packedData struct {
	sets         []packedSet
	items        []packedItem
	attestations []packed.Attestation
	itemGroups   []itemGroup
	// setByteCount is the length of all encodings in sets.
	setByteCount int
	// storedItems holds the last item with each key, for the transaction in which routes are being copied.
	storedItems map[storedKey]int32
}

func (d *packedData) resetPacked() {
	d.sets = d.sets[:0]
	d.items = d.items[:0]
	d.attestations = d.attestations[:0]
	d.setByteCount = 0
	clear(d.storedItems)
}

// addStoredSet returns the position of a copy of one of the table's sets.
func (d *packedData) addStoredSet(tx *rib.ReadTx, id rib.SetID) int32 {
	hash := tx.GetSetHash(id)
	if last := len(d.sets) - 1; last >= 0 && d.sets[last].Hash == hash {
		return int32(last)
	}
	added := pool.ExtendSlice(&d.sets)
	added.Hash = hash
	added.Encoding = tx.AppendSetEncoding(added.Encoding[:0], id)
	added.id = 0
	added.size, _ = tx.GetSetSize(id)
	d.setByteCount += len(added.Encoding)
	return int32(len(d.sets) - 1)
}

// addItem returns the position of an item whose attestations are those from attestationOffset on.
func (d *packedData) addItem(path, set int32, attestationOffset int) int32 {
	d.items = append(d.items, packedItem{
		path: path, set: set, attestationOffset: int32(attestationOffset), firstCheck: noPosition, lastGroup: noPosition,
		attested: packed.FindAttested(d.attestations[attestationOffset:], d.sets[set].size),
	})
	return int32(len(d.items) - 1)
}

func (b *batch) getAttestations(item *packedItem) []packed.Attestation {
	return b.attestations[item.attestationOffset:][:len(b.paths[item.path].Hops)]
}

// addStoredItem returns the item of a packed route of the table. The most recent hops of the item have the SKIs
// of hops and the attestations of changed, which must be the same for all calls until storedItems is cleared.
func (b *batch) addStoredItem(tx *rib.ReadTx, route *rib.Route, hops []bgpsec.Hop, changed []packed.Attestation) int32 {
	const maxComparisonCount = 8
	key := storedKey{route.Path, tx.GetGroupSet(route.Group)}
	last, isKnown := b.storedItems[key]
	var path, set int32
	if isKnown {
		for item, count := last, 0; item != noPosition && count < maxComparisonCount; item, count = b.items[item].previous, count+1 {
			if tx.ShareAttestations(b.items[item].stored, route.Group, tx.CountHops(route.Path)) {
				return item
			}
		}
		path, set = b.items[last].path, b.items[last].set
	} else {
		attributes := &pool.ExtendSlice(&b.paths).Attributes
		tx.LoadReceived(route.Path, attributes)
		copy(attributes.Hops, hops)
		last = noPosition
		path = b.finishPath()
		set = b.addStoredSet(tx, key.set)
	}
	offset := len(b.attestations)
	b.attestations = tx.AppendAttestations(b.attestations, route.Group, bgpsec.MaxHops)
	copy(b.attestations[offset:], changed)
	item := b.addItem(path, set, offset)
	b.items[item].stored, b.items[item].previous = route.Group, last
	if b.storedItems == nil {
		b.storedItems = map[storedKey]int32{}
	}
	b.storedItems[key] = item
	return item
}

// findGroup returns the group of a packed entry, or 0 if the table is full.
func (c *committer) findGroup(entry *entry) rib.GroupID {
	item := &c.items[entry.item]
	for position := item.lastGroup; position != noPosition; position = c.itemGroups[position].previous {
		if c.itemGroups[position].accepted == entry.accepted {
			return c.itemGroups[position].id
		}
	}
	set := &c.sets[item.set]
	accepted := &c.acceptedPaths[entry.accepted]
	if set.id == 0 {
		set.id = c.tx.InternSet(&set.Set, set.size)
	}
	if set.id == 0 {
		return 0
	}
	id := c.tx.AddGroup(accepted.id, accepted.decision.Reason, set.id, c.getAttestations(item))
	c.itemGroups = append(c.itemGroups, itemGroup{id, entry.accepted, item.lastGroup})
	item.lastGroup = int32(len(c.itemGroups) - 1)
	return id
}

// mergeGroups lets stored routes share the committed attestations that also select them. Beyond maxMergeVisitCount,
// routes keep their own until the next change to their set and path.
func (c *committer) mergeGroups() {
	visitedCount := 0
	for number := 0; number < len(c.items) && visitedCount < maxMergeVisitCount; number++ {
		item := &c.items[number]
		for position := item.lastGroup; position != noPosition; position = c.itemGroups[position].previous {
			if id := c.itemGroups[position].id; id != 0 {
				visitedCount += c.tx.MergeIntoGroup(c.receiver.source, id, &item.attested)
			}
		}
	}
}

// releaseGroups ends a commit.
func (c *committer) releaseGroups() {
	c.mergeGroups()
	for _, group := range c.itemGroups {
		if group.id != 0 {
			c.tx.ReleaseGroup(group.id)
		}
	}
	c.itemGroups = c.itemGroups[:0]
	for position := range c.items {
		c.items[position].lastGroup = noPosition
	}
	for position := range c.sets {
		if set := &c.sets[position]; set.id != 0 {
			c.tx.ReleaseSet(set.id)
			set.id = 0
		}
	}
}

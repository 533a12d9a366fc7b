package egress

import (
	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/rib"
)

// batchSet is a prefix set on which routes of a batch are sent.
type batchSet struct {
	hash packed.SetHash
	// The set is either the table's, while the transaction lasts, or one that the router has formed.
	stored rib.SetID
	origin *originSet
	// encoding is empty unless the set is sent as a definition: in all records if isSmall, and otherwise in announcements.
	encoding []byte
	isSmall  bool
	// isChecked means that the batch has decided how announcements name the set.
	isChecked bool
	// lastItem starts the list of the set's items.
	lastItem int32
}

// packedItem is one announcement or re-sign.
type packedItem struct {
	members packed.Bitmap
	group   uint16
	// changedCount is that of a selectedRoute, but at most the number of received hops.
	changedCount int8
	// stored is the group of the first member, or 0 if the router is the first signer.
	stored rib.GroupID
	// The item's attestations are the router's, if it signs, and then the received ones that are sent.
	attestationStart, attestationEnd int32
	// previous is the item before it on the same set, or noItem. signer is the one whose attestation it repeats, or itself.
	previous, signer int32
}

const noItem = -1

// signerItem holds the positions of an item that is its own signer, and of its set.
type signerItem struct{ item, set int32 }

// itemKey is what routes of the table must share in order to share an item without a comparison.
type itemKey struct {
	stored       rib.GroupID
	group        uint16
	changedCount int8
}

// packedRoutes is the part of a batch that holds its packed routes.
type packedRoutes struct {
	sets         []batchSet
	items        []packedItem
	attestations []packed.Attestation
	storedSets   map[rib.SetID]int32
	originSets   map[*originSet]int32
	// itemCache and weighedGroups are direct-mapped by group. A collision costs only time.
	itemCache [256]struct {
		itemKey
		item int32
	}
	weighedGroups [256]rib.GroupID

	signerItems []signerItem
	treeBuilder
	resignDequeue
	resignSharing
	indexes       []rib.Index
	setWords      []setWord
	originMembers []originMember
}

func getGroupSlot(group rib.GroupID) uint8 { return uint8(uint32(group) * 0x9e3779b1 >> 24) }

func (r *packedRoutes) resetPacked() {
	clear(r.reused)
	r.reused = r.reused[:0]
	r.unqueuedWords = r.unqueuedWords[:0]
	if len(r.sets) == 0 {
		return
	}
	for position := range r.sets {
		r.sets[position].origin = nil
	}
	r.sets = r.sets[:0]
	r.items = r.items[:0]
	r.attestations = r.attestations[:0]
	r.resignWords = r.resignWords[:0]
	r.offered = nil
	clear(r.storedSets)
	clear(r.originSets)
	clear(r.itemCache[:])
	clear(r.weighedGroups[:])
}

// dequeueSets dequeues, for each packed route in word, the members of its set that are in the same lane. Without
// that, a table whose indexes are not in the order of its sets would need a signature for nearly every route.
// It returns the other prefixes of word.
func (b *batch) dequeueSets(tx *rib.ReadTx, selected lane, word setWord) (others uint64) {
	s := b.sender
	for remaining := word.mask; remaining != 0 && b.weight < maxBatchWeight; {
		index := rib.GetFirstIndex(word.index, remaining)
		isSetDequeued := s.queue.countLane(selected) > 1 && b.dequeueSet(tx, selected, index)
		if isSetDequeued {
			remaining = s.queue.findSendable(selected, setWord{word.index, remaining})
		} else {
			others |= remaining & -remaining
			remaining &= remaining - 1
		}
	}
	return others
}

// dequeueSet dequeues the prefixes of a lane that are sent on the same set as index, if it is sent on one.
func (b *batch) dequeueSet(tx *rib.ReadTx, selected lane, index rib.Index) (isFound bool) {
	queue := &b.sender.queue
	if _, _, _, member := tx.GetBestPath(index); member.Group != 0 {
		set := tx.GetGroupSet(member.Group)
		if selected >= laneResigns {
			b.dequeueResigns(tx, selected, set)
		}
		if !queue.lanes[selected].Contains(index) {
			return true
		}
		b.indexes = tx.AppendSelectedOn(b.indexes[:0], set, &queue.lanes[selected])
	} else {
		isFound := b.findOriginIndexes(index)
		if !isFound {
			return false
		}
	}
	b.setWords = appendIndexWords(b.setWords[:0], b.indexes)
	for _, word := range b.setWords {
		word.mask = queue.findSendable(selected, word)
		if word.mask != 0 {
			b.dequeueWord(tx, selected, word)
		}
	}
	b.weight += routeWeight
	return true
}

// findOriginIndexes sets b.indexes to the members of the router's own set that has index, if there is one.
func (b *batch) findOriginIndexes(index rib.Index) (isFound bool) {
	sets := b.sender.originSets
	if sets == nil {
		return false
	}
	sets.mutex.RLock()
	defer sets.mutex.RUnlock()
	set, _ := sets.find(index)
	if set != nil {
		b.indexes = sets.appendIndexes(b.indexes[:0], set)
	}
	return set != nil
}

// appendIndexWords appends words that hold indexes. The indexes of a set often alternate between a few words, so it merges
// them through a direct-mapped table. A collision only splits a word.
func appendIndexWords(dst []setWord, indexes []rib.Index) []setWord {
	var positions [64]uint16
	for number := 0; number < len(indexes); {
		word := getIndexWord(indexes[number])
		for number++; number < len(indexes) && int(indexes[number]/64) == word.index; number++ {
			word.mask |= 1 << (indexes[number] % 64)
		}
		if position := &positions[word.index%len(positions)]; *position > 0 && dst[*position-1].index == word.index {
			dst[*position-1].mask |= word.mask
		} else {
			dst = append(dst, word)
			*position = uint16(len(dst))
		}
	}
	return dst
}

// weighPacked returns the weight of a route that is sent packed.
func (b *batch) weighPacked(route *selectedRoute) int {
	weight := packedResignWeight
	switch {
	case route.changedCount == changedAttributes:
		weight = packedRouteWeight
	case route.changedCount != changedAllHops:
		return weight // The groups of a set mostly share its few items, whose weight the set has.
	}
	if weighed := &b.weighedGroups[getGroupSlot(route.Group)]; *weighed != route.Group {
		*weighed = route.Group
		weight += routeWeight
	}
	return weight
}

// addPackedRoute adds a packed route of the table to an item.
func (b *batch) addPackedRoute(tx *rib.ReadTx, route *selectedRoute, group uint16) {
	key := itemKey{route.Group, group, route.changedCount}
	cached := &b.itemCache[getGroupSlot(route.Group)]
	if cached.itemKey != key {
		cached.itemKey, cached.item = key, b.findItem(tx, b.findStoredSet(tx, tx.GetGroupSet(route.Group)), key)
	}
	b.items[cached.item].members.Add(route.Position)
	if route.needsDefinition {
		b.defineSet(tx, &b.sets[b.storedSets[tx.GetGroupSet(route.Group)]])
	}
}

// addOriginRoutes assigns the routes of a group that the router signs first to sets, and adds them to items.
func (b *batch) addOriginRoutes(tx *rib.ReadTx, groupPosition uint16) {
	s := b.sender
	target := &b.groups[groupPosition]
	b.originMembers = b.originMembers[:0]
	for position := target.routes.first; len(b.originMembers) < target.routeCount; position = b.routes[position].next {
		b.originMembers = append(b.originMembers, originMember{
			prefix: b.routes[position].prefix, index: b.routes[position].index, route: position,
		})
	}
	class := originClass{header: target.Header, transitive: string(target.Transitive), family: b.originMembers[0].prefix.Family}
	if b.export.HasPrefixRules() {
		class.decision = target.decision
	}
	assignedCount := s.assignOriginMembers(&class, b.originMembers)
	var set *originSet
	var key itemKey
	var setPosition, item int32
	for number := range b.originMembers {
		member := &b.originMembers[number]
		route := &b.routes[member.route]
		if number < assignedCount {
			route.changedCount = changedAttributes
		}
		if next := (itemKey{0, groupPosition, route.changedCount}); member.set != set || next != key {
			set = member.set
			key = next
			setPosition = b.findOriginSet(member.set)
			item = b.findItem(tx, setPosition, key)
		}
		b.items[item].members.Add(member.position)
		if route.needsDefinition {
			b.defineSet(tx, &b.sets[setPosition])
		}
	}
	clear(b.originMembers)
}

func (s *Sender) assignOriginMembers(class *originClass, members []originMember) (assignedCount int) {
	sets := s.originSets
	sets.mutex.RLock()
	isComplete := sets.findAll(class, members)
	sets.mutex.RUnlock()
	if isComplete {
		return 0
	}
	sets.mutex.Lock()
	defer sets.mutex.Unlock()
	defer s.pipeline.scheduleRegroup(sets)
	return sets.assignAll(class, members)
}

func (b *batch) findStoredSet(tx *rib.ReadTx, id rib.SetID) int32 {
	position, isKnown := b.storedSets[id]
	if !isKnown {
		position = b.addStoredSet(tx, id)
		b.storedSets[id] = position
	}
	return position
}

func (b *batch) addStoredSet(tx *rib.ReadTx, id rib.SetID) int32 {
	_, encodingLength := tx.GetSetSize(id)
	return b.addSet(tx, batchSet{hash: tx.GetSetHash(id), stored: id}, encodingLength)
}

func (b *batch) findOriginSet(set *originSet) int32 {
	position, isKnown := b.originSets[set]
	if !isKnown {
		position = b.addSet(nil, batchSet{hash: set.Hash, origin: set}, len(set.Encoding))
		b.originSets[set] = position
	}
	return position
}

func (b *batch) addSet(tx *rib.ReadTx, set batchSet, encodingLength int) int32 {
	if b.storedSets == nil {
		b.storedSets, b.originSets = map[rib.SetID]int32{}, map[*originSet]int32{}
	}
	added := pool.ExtendSlice(&b.sets)
	set.encoding = added.encoding[:0]
	set.isSmall = encodingLength <= len(set.hash)
	set.lastItem = noItem
	*added = set
	if added.isSmall {
		b.defineSet(tx, added)
	}
	return int32(len(b.sets) - 1)
}

func (b *batch) defineSet(tx *rib.ReadTx, set *batchSet) {
	switch {
	case len(set.encoding) > 0:
	case set.origin != nil:
		set.encoding = append(set.encoding, set.origin.Encoding...)
	default:
		set.encoding = tx.AppendSetEncoding(set.encoding, set.stored)
	}
	set.isChecked = true
}

// findItem returns an item of a set that sends the same attestations as key, which it adds if there is none.
func (b *batch) findItem(tx *rib.ReadTx, setPosition int32, key itemKey) int32 {
	const maxComparisonCount = 16
	set := &b.sets[setPosition]
	signerCount := 0
	if b.sender.isSigning() {
		signerCount = 1
	}
	sentCount := len(b.groups[key.group].Hops) - signerCount
	if key.changedCount != changedAttributes {
		sentCount = min(sentCount, int(key.changedCount))
		key.changedCount = int8(sentCount)
	}
	added := packedItem{
		group: key.group, changedCount: key.changedCount, stored: key.stored, previous: set.lastItem, signer: int32(len(b.items)),
	}
	for position, count := set.lastItem, 0; position != noItem && count < maxComparisonCount; count++ {
		item := &b.items[position]
		if item.group == key.group {
			if item.changedCount == key.changedCount && (sentCount == 0 || tx.ShareAttestations(item.stored, key.stored, sentCount)) {
				return position
			}
			added.signer = item.signer
		}
		position = item.previous
	}
	if key.changedCount == changedAttributes && !set.isChecked {
		set.isChecked = true
		if !b.isSetAtPeer(tx, set) {
			b.defineSet(tx, set)
		}
	}
	added.attestationStart = int32(len(b.attestations))
	b.attestations = append(pool.ReserveCapacity(b.attestations, signerCount+sentCount), make([]packed.Attestation, signerCount)...)
	if sentCount > 0 {
		b.attestations = tx.AppendAttestations(b.attestations, key.stored, sentCount)
	}
	added.attestationEnd = int32(len(b.attestations))
	set.lastItem = int32(len(b.items))
	*pool.ExtendSlice(&b.items) = added
	return set.lastItem
}

// isSetAtPeer reports whether the peer has a route on a set, so that a reference suffices. A wrong answer costs a request.
func (b *batch) isSetAtPeer(tx *rib.ReadTx, set *batchSet) bool {
	s := b.sender
	if set.origin == nil {
		b.indexes = tx.AppendSelectedOn(b.indexes[:0], set.stored, s.queue.advertised)
	} else {
		s.originSets.mutex.RLock()
		b.indexes = s.originSets.appendIndexes(b.indexes[:0], set.origin)
		s.originSets.mutex.RUnlock()
	}
	for _, index := range b.indexes {
		if s.findSignedAtPeer(getIndexWord(index)) != 0 {
			return true
		}
	}
	return false
}

// findSignedAtPeer returns the prefixes of word whose selected route the peer has, in signed form if it can be signed, and
// perhaps with older signatures.
func (s *Sender) findSignedAtPeer(word setWord) uint64 {
	mask := s.queue.findUnchangedAtPeer(word) &^ s.sentUnsigned.GetWord(word.index) &^ s.external.getWord(word.index)
	mask &^= s.alternatives.GetWord(word.index)
	return mask &^ s.logReader.findUncopied(&s.pipeline.log, word.index, mask)
}

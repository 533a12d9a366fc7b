package egress

import (
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// originClass is what prefixes must share in order to share a set: they are then exported alike.
type originClass struct {
	header     policy.Header
	transitive string
	// decision is zero if header and transitive determine it. A change to such rules then keeps the sets.
	decision policy.Decision
	family   bgp.Family
}

// classSets holds the sets of one originClass.
type classSets struct {
	key         originClass
	sets        map[*originSet]struct{}
	memberCount int
}

// originSet is a prefix set that the router has formed. Only memberCount changes.
type originSet struct {
	packed.Set
	indexes []rib.Index
	class   *classSets
	slot    uint32
	// memberCount is the number of prefixes that are still assigned to the set.
	memberCount int
}

// originMember is a prefix that is being assigned to a set.
type originMember struct {
	prefix bgp.Prefix
	index  rib.Index
	// route is the caller's.
	route    uint16
	set      *originSet
	position uint8
}

const assignmentBlockSize = 1024

// originSets assigns to sets the prefixes of which the router is the first signer. It serves all senders with the same
// prefix filters. It does no I/O, and needs either a rib.Tx, or a rib.ReadTx and then mutex.
type originSets struct {
	// export is the policy of one of the senders.
	export     *policy.Export
	maxSetSize int

	mutex sync.RWMutex
	// assigned holds the prefixes that have an element in assignments, which is a slot times 256 plus a position.
	assigned    rib.Set
	assignments []*[assignmentBlockSize]uint32
	slots       []*originSet
	freeSlots   []uint32
	byHash      map[packed.SetHash]*originSet
	classes     map[originClass]*classSets
	// neededSetCount is the smallest number of sets that could hold the assigned prefixes.
	neededSetCount     int
	isRegroupScheduled bool
}

func newOriginSets(export *policy.Export, maxSetSize int) *originSets {
	return &originSets{export: export, maxSetSize: maxSetSize, byHash: map[packed.SetHash]*originSet{}, classes: map[originClass]*classSets{}}
}

// find returns nil for a prefix that is not assigned.
func (o *originSets) find(index rib.Index) (set *originSet, position uint8) {
	if !o.assigned.Contains(index) {
		return nil, 0
	}
	assignment := o.assignments[index/assignmentBlockSize][index%assignmentBlockSize]
	return o.slots[assignment/packed.MaxSetSize], uint8(assignment)
}

// findAll completes the members that are assigned to a set of class, and reports whether all are.
func (o *originSets) findAll(class *originClass, members []originMember) (isComplete bool) {
	sets := o.classes[*class]
	isComplete = true
	for number := range members {
		member := &members[number]
		member.set, member.position = o.find(member.index)
		if member.set == nil || member.set.class != sets {
			member.set = nil
			isComplete = false
		}
	}
	return isComplete
}

// assignAll is findAll that forms new sets for the other members. It reorders members, and returns how many
// it has assigned, which come first.
func (o *originSets) assignAll(class *originClass, members []originMember) (assignedCount int) {
	o.findAll(class, members)
	for number := range members {
		if members[number].set == nil {
			members[assignedCount], members[number] = members[number], members[assignedCount]
			assignedCount++
		}
	}
	o.formSets(class, members[:assignedCount])
	return assignedCount
}

// formSets moves members to as few new sets as possible.
func (o *originSets) formSets(class *originClass, members []originMember) {
	for number := range members {
		o.release(members[number].index)
	}
	slices.SortFunc(members, func(left, right originMember) int { return packed.ComparePrefixes(left.prefix, right.prefix) })
	for chunk := range slices.Chunk(members, o.maxSetSize) {
		set := o.addSet(class, chunk)
		for position := range chunk {
			member := &chunk[position]
			member.set = set
			member.position = uint8(position)
			o.setAssignment(member.index, set.slot*packed.MaxSetSize+uint32(position))
		}
	}
}

func (o *originSets) addSet(class *originClass, members []originMember) *originSet {
	set := &originSet{class: o.classes[*class], slot: uint32(len(o.slots)), indexes: make([]rib.Index, len(members))}
	if set.class == nil {
		set.class = &classSets{key: *class, sets: map[*originSet]struct{}{}}
		o.classes[*class] = set.class
	}
	prefixes := make([]bgp.Prefix, 0, packed.MaxSetSize)
	for position := range members {
		prefixes = append(prefixes, members[position].prefix)
		set.indexes[position] = members[position].index
	}
	set.Encoding = slices.Clone(packed.AppendSet(make([]byte, 0, 2048), prefixes))
	set.Hash = packed.HashSet(set.Encoding)
	if last := len(o.freeSlots) - 1; last >= 0 {
		set.slot = o.freeSlots[last]
		o.freeSlots = o.freeSlots[:last]
	} else {
		o.slots = append(o.slots, nil)
	}
	o.slots[set.slot] = set
	o.byHash[set.Hash] = set
	set.class.sets[set] = struct{}{}
	o.addMemberCount(set, len(members))
	return set
}

func (o *originSets) setAssignment(index rib.Index, assignment uint32) {
	number := int(index / assignmentBlockSize)
	if missingCount := number + 1 - len(o.assignments); missingCount > 0 {
		o.assignments = append(o.assignments, make([]*[assignmentBlockSize]uint32, missingCount)...)
	}
	if o.assignments[number] == nil {
		o.assignments[number] = new([assignmentBlockSize]uint32)
	}
	o.assignments[number][index%assignmentBlockSize] = assignment
	o.assigned.Add(index)
}

func (o *originSets) countNeeded(class *classSets) int {
	return (class.memberCount + o.maxSetSize - 1) / o.maxSetSize
}

func (o *originSets) addMemberCount(set *originSet, delta int) {
	o.neededSetCount -= o.countNeeded(set.class)
	set.memberCount += delta
	set.class.memberCount += delta
	o.neededSetCount += o.countNeeded(set.class)
}

// release takes a prefix out of its set, if it has one. The set's hash, and so its other members' routes, do not change.
func (o *originSets) release(index rib.Index) {
	set, _ := o.find(index)
	if set == nil {
		return
	}
	o.assigned.Remove(index)
	o.addMemberCount(set, -1)
	if set.memberCount > 0 {
		return
	}
	o.slots[set.slot] = nil
	o.freeSlots = append(o.freeSlots, set.slot)
	if o.byHash[set.Hash] == set {
		delete(o.byHash, set.Hash)
	}
	delete(set.class.sets, set)
	if len(set.class.sets) == 0 {
		delete(o.classes, set.class.key)
	}
}

func (o *originSets) releaseWord(word setWord) {
	for mask := word.mask & o.assigned.GetWord(word.index); mask != 0; mask &= mask - 1 {
		o.release(rib.GetFirstIndex(word.index, mask))
	}
}

func (o *originSets) countSets() int { return len(o.slots) - len(o.freeSlots) }

// isFragmented reports whether there are over twice the sets that are needed.
func (o *originSets) isFragmented() bool { return o.countSets() > 2*o.neededSetCount }

// regroup merges sets of one class that are at most half full, with about maxMemberCount members in all. It returns
// those, which have new sets, or nothing if no class has two such sets.
func (o *originSets) regroup(getPrefix func(rib.Index) bgp.Prefix, maxMemberCount int) (members []originMember) {
	for _, class := range o.classes {
		setCount := 0
		members = members[:0]
		for set := range class.sets {
			if len(class.sets) == o.countNeeded(class) || len(members) >= maxMemberCount {
				break
			}
			if 2*set.memberCount <= o.maxSetSize {
				for _, index := range o.appendIndexes(make([]rib.Index, 0, packed.MaxSetSize), set) {
					members = append(members, originMember{prefix: getPrefix(index), index: index})
				}
				setCount++
			}
		}
		if setCount > 1 {
			o.formSets(new(class.key), members)
			return members
		}
	}
	return nil
}

// appendIndexes appends the prefixes that are still assigned to a set.
func (o *originSets) appendIndexes(dst []rib.Index, set *originSet) []rib.Index {
	if set.memberCount == len(set.indexes) {
		return append(dst, set.indexes...)
	}
	for _, index := range set.indexes {
		if current, _ := o.find(index); current == set {
			dst = append(dst, index)
		}
	}
	return dst
}

// findIndexes takes mutex, and returns the members that the set with a hash had when it was formed.
func (o *originSets) findIndexes(hash *packed.SetHash) []rib.Index {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if set := o.byHash[*hash]; set != nil {
		return set.indexes
	}
	return nil
}

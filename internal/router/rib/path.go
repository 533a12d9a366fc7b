package rib

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"unsafe"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
)

// PathID names the interned attributes of a source's route, as received and as accepted by the import policy.
type PathID uint32

// headerID holds the fixed-size part of a path. Few values occur, so they are interned apart.
type headerID struct {
	accepted, received policy.Header
	source             uint16
	clusterListSize    uint16
	// isEdited means that the policy changed the transitive attributes, so the record holds both versions.
	isEdited, isRejected bool
}

type headerValue struct {
	// nextHop is an offset in ReadTx.nextHops, or 0 for a next hop that needs no resolution.
	nextHop uint32
}

// record is the stored form of a path. It is followed in memory by its hops or path keys, AS path, cluster list,
// accepted transitive attributes and, if those were edited, the received ones.
type record struct {
	referenceCount uint32
	header         uint32
	// keyCount is hopCount, or else the number of path keys.
	hopCount, keyCount                       uint8
	asPathSize, transitiveSize, receivedSize uint16
}

type storedHop struct {
	sourceKey     [4]byte // bytes, so that the struct needs no padding
	pCount, flags uint8
}

func (h *storedHop) getSourceKey() uint32 { return binary.NativeEndian.Uint32(h.sourceKey[:]) }

const (
	recordSize    = int(unsafe.Sizeof(record{}))
	contentOffset = int(unsafe.Offsetof(record{}.header))
	storedHopSize = int(unsafe.Sizeof(storedHop{}))
	// maxPathWords limits the distinct attributes to 4 GiB.
	maxPathWords = 4 << 30 / wordSize
)

func (r *record) getHops() []storedHop {
	return unsafe.Slice((*storedHop)(unsafe.Add(unsafe.Pointer(r), recordSize)), r.hopCount)
}

// getKeys returns the hops of a signed path, or the path keys of an unsigned one.
func (r *record) getKeys() []storedHop {
	return unsafe.Slice((*storedHop)(unsafe.Add(unsafe.Pointer(r), recordSize)), r.keyCount)
}

func (r *record) hasPathKeys() bool { return r.keyCount > r.hopCount }

// pathIndex finds the record with a given content.
type pathIndex struct {
	offsetIndex
	wordCount int
	// medCount is the number of headers with a MED.
	medCount int
	// pathKeyRecordCount is the number of records with path keys.
	pathKeyRecordCount int
	scratch            []uint64
}

func (t *ReadTx) getRecord(id PathID) *record { return (*record)(unsafe.Pointer(&t.words.items[id])) }

func (t *ReadTx) getHeaderID(stored *record) *headerID { return &t.headers.getEntry(stored.header).id }

// getContent returns the bytes of a record after its reference count.
func (t *ReadTx) getContent(r *record) []byte {
	size := recordSize + int(r.keyCount)*storedHopSize + int(r.asPathSize) + int(t.getHeaderID(r).clusterListSize) +
		int(r.transitiveSize) + int(r.receivedSize)
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), size)[contentOffset:]
}

// getTail returns the bytes of a record after its keys.
func (t *ReadTx) getTail(r *record) []byte {
	return t.getContent(r)[recordSize-contentOffset+int(r.keyCount)*storedHopSize:]
}

// IsStorable reports whether a path is small enough for InternPath. Every path in an UPDATE of
// 4,096 bytes is. accepted is nil for a rejected route.
func IsStorable(received, accepted *policy.Attributes) bool {
	size := len(received.ASPath) + len(received.ClusterList) + len(received.Transitive) +
		(len(received.Hops)+len(received.PathKeys))*storedHopSize
	return size <= math.MaxUint16-recordSize && (accepted == nil || len(accepted.Transitive) <= math.MaxUint16)
}

// encodeRecord builds the stored form in scratch memory, holding a reference to its header and keys.
func (t *Tx) encodeRecord(source *Source, received, accepted *policy.Attributes) *record {
	header := headerID{
		received: received.Header, source: source.number, clusterListSize: uint16(len(received.ClusterList)), isRejected: accepted == nil,
	}
	if accepted == nil {
		accepted = received
	}
	header.accepted = accepted.Header
	header.isEdited = !bytes.Equal(accepted.Transitive, received.Transitive)
	fixed := record{
		referenceCount: 1, header: t.acquireHeader(&header), hopCount: uint8(len(received.Hops)),
		keyCount:   uint8(len(received.Hops) + len(received.PathKeys)),
		asPathSize: uint16(len(received.ASPath)), transitiveSize: uint16(len(accepted.Transitive)),
	}
	if header.isEdited {
		fixed.receivedSize = uint16(len(received.Transitive))
	}
	size := recordSize + int(fixed.keyCount)*storedHopSize + len(received.ASPath) + len(received.ClusterList) + len(accepted.Transitive) +
		int(fixed.receivedSize)
	encoded := t.resizeScratch((size + wordSize - 1) / wordSize)
	*encoded = fixed
	hops := encoded.getHops()
	for index := range hops {
		hop := &received.Hops[index]
		hops[index] = storedHop{pCount: hop.PCount, flags: hop.Flags}
		binary.NativeEndian.PutUint32(hops[index].sourceKey[:], t.acquireSourceKey(source, model.KeyID{ASN: hop.ASN, SKI: hop.SKI}))
	}
	for index, id := range received.PathKeys {
		key := &encoded.getKeys()[index]
		*key = storedHop{}
		binary.NativeEndian.PutUint32(key.sourceKey[:], t.acquireSourceKey(source, id))
	}
	tail := t.getTail(encoded)
	tail = tail[copy(tail, received.ASPath):]
	tail = tail[copy(tail, received.ClusterList):]
	copy(tail[copy(tail, accepted.Transitive):], received.Transitive)
	return encoded
}

func (t *Tx) resizeScratch(wordCount int) *record {
	t.paths.scratch = slices.Grow(t.paths.scratch[:0], wordCount+1)[:wordCount]
	return (*record)(unsafe.Pointer(&t.paths.scratch[0]))
}

// InternPath returns the ID of a path that IsStorable, with a reference that the caller must release
// in the same transaction. accepted, which is nil for a rejected route, may differ from received in
// its Header and Transitive. InternPath returns 0 when the table is full.
func (t *Tx) InternPath(source *Source, received, accepted *policy.Attributes) PathID {
	if t.isPathStoreFull() {
		return 0
	}
	return t.internScratch(t.encodeRecord(source, received, accepted))
}

func (t *ReadTx) isPathStoreFull() bool {
	return t.paths.wordCount > maxPathWords || t.words.isFull() || t.keys.words.isFull() || t.sourceKeys.words.isFull()
}

// internScratch consumes the references that encoded holds. It ignores records in evacuating pages,
// so during a compaction equal paths can have different IDs.
func (t *Tx) internScratch(encoded *record) PathID {
	content := t.getContent(encoded)
	hash := uint32(maphash.Bytes(hashSeed, content))
	offset := t.paths.find(hash, func(offset uint32) bool {
		return bytes.Equal(t.getContent(t.getRecord(PathID(offset))), content) && !t.words.isEvacuating(offset)
	})
	if offset != 0 {
		t.getRecord(PathID(offset)).referenceCount++
		t.releaseParts(encoded)
		return PathID(offset)
	}
	wordCount := roundWordCount(len(t.paths.scratch))
	offset = t.words.allocate(wordCount)
	copy(t.words.items[offset:], t.paths.scratch)
	t.paths.insert(hash, offset)
	t.paths.wordCount += wordCount
	if encoded.hasPathKeys() {
		t.paths.pathKeyRecordCount++
	}
	return PathID(offset)
}

// evacuatePath exchanges a reference to a record in an evacuating page for one to an equal record.
func (t *Tx) evacuatePath(id PathID) PathID {
	if !t.words.isEvacuating(uint32(id)) {
		return id
	}
	encoded := t.copyToScratch(id)
	t.ReleasePath(id)
	return t.internScratch(encoded)
}

// copyToScratch is encodeRecord for a stored path.
func (t *Tx) copyToScratch(id PathID) *record {
	encoded := t.resizeScratch(t.words.getBlockWords(uint32(id)))
	copy(t.paths.scratch, t.words.items[id:])
	encoded.referenceCount = 1
	t.headers.getEntry(encoded.header).referenceCount++
	for _, hop := range encoded.getKeys() {
		t.sourceKeys.getEntry(hop.getSourceKey()).referenceCount++
	}
	return encoded
}

// ReleasePath drops a reference from InternPath.
func (t *Tx) ReleasePath(id PathID) {
	stored := t.getRecord(id)
	stored.referenceCount--
	if stored.referenceCount == 0 {
		t.paths.remove(uint32(maphash.Bytes(hashSeed, t.getContent(stored))), uint32(id))
		t.paths.wordCount -= t.words.getBlockWords(uint32(id))
		if stored.hasPathKeys() {
			t.paths.pathKeyRecordCount--
		}
		t.releaseParts(stored)
		t.words.release(uint32(id))
	}
}

func (t *Tx) acquireHeader(id *headerID) uint32 {
	offset, isNew := t.headers.acquire(id)
	if isNew {
		t.paths.medCount += int(id.accepted.Flags & policy.FlagMED)
		if !id.isRejected {
			t.headers.getEntry(offset).value.nextHop = t.acquireNextHop(id.accepted.NextHop)
		}
	}
	return offset
}

func (t *Tx) releaseParts(stored *record) {
	header := t.headers.getEntry(stored.header)
	flags := header.id.accepted.Flags
	nextHop := header.value.nextHop
	if t.headers.release(stored.header) {
		t.paths.medCount -= int(flags & policy.FlagMED)
		t.releaseNextHop(nextHop)
	}
	for _, hop := range stored.getKeys() {
		t.releaseSourceKey(hop.getSourceKey())
	}
}

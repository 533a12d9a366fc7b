package transition

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"hash/maphash"
	"net/netip"
	"time"

	"pathseal.example/pathseal/internal/model"
)

const (
	// FormatVersion is the version in each chunk header.
	FormatVersion = 1
	// MaxChunkSize is the largest payload that a Reader accepts.
	MaxChunkSize = 64 << 20

	chunkMagic      = "PST"
	chunkHeaderSize = 12
	targetChunkSize = 256 << 10
	pathSlotCount   = 4096
	setSlotCount    = 1 << 15
	bitmapSize      = 32
	hopSize         = 26
	signatureSize   = 64

	flagSignaturesOnly = 1 << 0
	flagWasUsable      = 1 << 1
	flagUsable         = 1 << 2
	flagRetained       = 1 << 3
	flagSignatures     = 1 << 6
	flagIPv6           = 1 << 7

	// These are the bits of a kindRetired record.
	flagRetired    = 1 << 0
	flagWasRetired = 1 << 1
)

var setSeed = maphash.MakeSeed()

func computeChecksum(payload []byte) uint32 {
	return crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))
}

// Encoder turns records into chunks. The zero value is ready. It is not safe for concurrent use.
type Encoder struct {
	buffer     []byte
	chunkStart int
	time       time.Time
	peers      map[string]uint64
	lastPeer   string
	lastPeerID uint64
	pathKeys   [pathSlotCount]uint64
	setSlots   map[uint64]uint16

	lastRoute, lastBest routeFields
	lastPrefix          netip.Prefix
}

// SetTime sets the time of the records that follow.
func (e *Encoder) SetTime(now time.Time) { e.time = now }

// Size returns the number of bytes that TakeChunks would return.
func (e *Encoder) Size() int { return len(e.buffer) }

// TakeChunks returns the encoded chunks and continues in spare, whose content it discards.
func (e *Encoder) TakeChunks(spare []byte) []byte {
	e.finishChunk()
	chunks := e.buffer
	e.buffer = spare[:0]
	e.chunkStart = 0
	return chunks
}

func (e *Encoder) finishChunk() {
	if chunk := e.buffer[e.chunkStart:]; len(chunk) > 0 {
		payload := chunk[chunkHeaderSize:]
		binary.BigEndian.PutUint32(chunk[4:], uint32(len(payload)))
		binary.BigEndian.PutUint32(chunk[8:], computeChecksum(payload))
		e.chunkStart = len(e.buffer)
	}
}

func (e *Encoder) beginRecord(kind Kind) {
	if len(e.buffer)-e.chunkStart > targetChunkSize {
		e.finishChunk()
	}
	if len(e.buffer) == e.chunkStart {
		e.buffer = append(append(e.buffer, chunkMagic...), FormatVersion, 0, 0, 0, 0, 0, 0, 0, 0)
	}
	if !e.time.IsZero() {
		e.buffer = binary.BigEndian.AppendUint64(append(e.buffer, byte(kindTime)), uint64(e.time.UnixNano()))
		e.time = time.Time{}
	}
	e.buffer = append(e.buffer, byte(kind))
}

func (e *Encoder) appendSized(kind Kind, body []byte) {
	e.beginRecord(kind)
	e.buffer = append(binary.AppendUvarint(e.buffer, uint64(len(body))), body...)
}

// AppendEvent encodes a record of any kind but KindRoute and KindBest.
func (e *Encoder) AppendEvent(kind Kind, event *Event) {
	body, err := json.Marshal(event)
	if err != nil {
		panic(err) // Event has no field that can fail to marshal.
	}
	e.appendSized(kind, body)
}

func getPathSlot(pathKey uint64) uint64 { return 1 + pathKey%(pathSlotCount-1) }

// HasPath reports whether AppendRoute can do without the Hops of the path identified by pathKey.
func (e *Encoder) HasPath(pathKey uint64) bool {
	return pathKey == 0 || e.pathKeys[getPathSlot(pathKey)] == pathKey
}

func (e *Encoder) definePath(pathKey uint64, hops []Hop) uint64 {
	if pathKey == 0 {
		return 0
	}
	slot := getPathSlot(pathKey)
	if e.pathKeys[slot] != pathKey {
		e.pathKeys[slot] = pathKey
		e.beginRecord(kindPath)
		e.buffer = binary.AppendUvarint(binary.AppendUvarint(e.buffer, slot), uint64(len(hops)))
		for _, hop := range hops {
			e.buffer = append(binary.BigEndian.AppendUint32(e.buffer, hop.ASN), hop.PCount, hop.Flags)
			e.buffer = append(e.buffer, hop.SKI[:]...)
		}
	}
	return slot
}

// appendMembers encodes what a packed route has besides its signatures.
func (e *Encoder) appendMembers(route *Route) {
	key := maphash.Bytes(setSeed, route.Set)
	slot, isDefined := e.setSlots[key]
	if !isDefined {
		if len(e.setSlots) == setSlotCount || e.setSlots == nil {
			e.setSlots = map[uint64]uint16{}
			e.appendSized(kindSet, nil)
		}
		slot = uint16(len(e.setSlots))
		e.setSlots[key] = slot
		e.appendSized(kindSet, route.Set)
	}
	e.beginRecord(kindMembers)
	e.buffer = binary.AppendUvarint(binary.AppendUvarint(e.buffer, uint64(slot)), uint64(len(route.Members)))
	for index := range route.Members {
		e.buffer = append(e.buffer, route.Members[index][:]...)
	}
	if len(route.Proofs) > 0 {
		e.beginRecord(kindProofs)
		for _, proof := range route.Proofs {
			e.buffer = append(binary.AppendUvarint(e.buffer, uint64(len(proof))), proof...)
		}
	}
}

func (e *Encoder) definePeer(name string) uint64 {
	if name == "" {
		return 0
	}
	if name != e.lastPeer {
		if e.peers[name] == 0 {
			if e.peers == nil {
				e.peers = map[string]uint64{}
			}
			e.peers[name] = uint64(len(e.peers) + 1)
			e.appendSized(kindPeer, []byte(name))
		}
		e.lastPeer = name
		e.lastPeerID = e.peers[name]
	}
	return e.lastPeerID
}

func selectFlag(condition bool, flag byte) byte {
	if condition {
		return flag
	}
	return 0
}

// encodeState returns three bits.
func encodeState(state model.RouteState) byte {
	if state == model.RouteRetired {
		return byte(model.RouteValid)
	}
	return byte(state)
}

// AppendRoute encodes a KindRoute or KindBest record. Equal values of pathKey must mean equal
// Hops; zero means none. Signatures must be empty or as many as the hops.
func (e *Encoder) AppendRoute(kind Kind, route *Route, pathKey uint64) {
	fields := routeFields{
		isSet: true, pathSlot: e.definePath(pathKey, route.Hops), peerID: e.definePeer(route.Peer),
		states: encodeState(route.State) | encodeState(route.PreviousState)<<3 |
			selectFlag(len(route.Signatures) > 0, flagSignatures) | selectFlag(route.Prefix.Addr().Is6(), flagIPv6),
		flags: byte(route.Cause)<<4 | selectFlag(route.SignaturesOnly, flagSignaturesOnly) |
			selectFlag(route.WasUsable, flagWasUsable) | selectFlag(route.Usable, flagUsable) |
			selectFlag(route.Retained, flagRetained),
	}
	if len(route.Set) > 0 {
		e.appendMembers(route)
	}
	if retired := selectFlag(route.State == model.RouteRetired, flagRetired) |
		selectFlag(route.PreviousState == model.RouteRetired, flagWasRetired); retired != 0 {
		e.beginRecord(kindRetired)
		e.buffer = append(e.buffer, retired)
	}
	switch {
	case kind == KindRoute && fields == e.lastRoute:
		e.beginRecord(kindRepeatedRoute)
		e.appendPrefix(route.Prefix)
	case kind == KindBest && fields == e.lastBest && route.Prefix == e.lastPrefix:
		e.beginRecord(kindRepeatedBest)
	default:
		e.beginRecord(kind)
		e.buffer = append(e.buffer, fields.states, fields.flags)
		e.appendPrefix(route.Prefix)
		e.buffer = binary.AppendUvarint(binary.AppendUvarint(e.buffer, fields.peerID), fields.pathSlot)
		if kind == KindRoute {
			e.lastRoute = fields
		} else {
			e.lastBest = fields
		}
	}
	for index := range route.Signatures {
		e.buffer = append(e.buffer, route.Signatures[index][:]...)
	}
}

func (e *Encoder) appendPrefix(prefix netip.Prefix) {
	address := prefix.Addr().As16()
	offset := int(selectFlag(!prefix.Addr().Is6(), 12))
	e.buffer = append(append(e.buffer, byte(prefix.Bits())), address[offset:offset+(prefix.Bits()+7)/8]...)
	e.lastPrefix = prefix
}

package transition

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
)

var (
	errCorruptChunk = errors.New("transition log: corrupt chunk")
	errBadRecord    = errors.New("transition log: malformed record")
)

// Reader decodes a stream.
type Reader struct {
	source  io.Reader
	chunk   []byte
	unread  []byte
	failed  bool
	peers   []string
	paths   [pathSlotCount][]Hop
	record  Record
	padding [signatureSize]byte

	lastRoute, lastBest routeFields
	sets                [][]byte
	// The remaining fields belong to the next route record.
	nextSet          []byte
	nextMembers      [][bitmapSize]byte
	nextProofs       [][]byte
	nextRetiredFlags byte
}

// NewReader returns a Reader of source, which should be buffered.
func NewReader(source io.Reader) *Reader { return &Reader{source: source, peers: []string{""}} }

// Next returns the next record, which is valid until the next call; its Hops and Set stay valid.
// The error is io.EOF at the end, and io.ErrUnexpectedEOF inside a chunk that is still being written.
func (r *Reader) Next() (*Record, error) {
	for {
		for len(r.unread) == 0 {
			if err := r.readChunk(); err != nil {
				return nil, err
			}
		}
		kind := r.decodeRecord(Kind(r.readBytes(1)[0]))
		if r.failed {
			return nil, errBadRecord
		}
		if kind == KindRoute || kind == KindBest || kind.hasEvent() {
			r.record.Kind = kind
			return &r.record, nil
		}
	}
}

func (r *Reader) readChunk() error {
	var header [chunkHeaderSize]byte
	if _, err := io.ReadFull(r.source, header[:]); err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(header[4:]))
	if string(header[:3]) != chunkMagic || size > MaxChunkSize {
		return errCorruptChunk
	}
	if header[3] != FormatVersion {
		return fmt.Errorf("transition log has format version %d, expected %d", header[3], FormatVersion)
	}
	r.chunk = slices.Grow(r.chunk[:0], size)[:size]
	if _, err := io.ReadFull(r.source, r.chunk); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	if computeChecksum(r.chunk) != binary.BigEndian.Uint32(header[8:]) {
		return errCorruptChunk
	}
	r.unread = r.chunk
	return nil
}

// readBytes returns count bytes, or sets failed and returns zeros.
func (r *Reader) readBytes(count int) []byte {
	if count > len(r.unread) {
		r.failed = true
		return r.padding[:min(count, len(r.padding))]
	}
	data := r.unread[:count]
	r.unread = r.unread[count:]
	return data
}

// readInteger returns a varint below limit, or sets failed and returns zero.
func (r *Reader) readInteger(limit int) int {
	value, size := binary.Uvarint(r.unread)
	if size <= 0 || value >= uint64(limit) {
		r.failed = true
		return 0
	}
	r.unread = r.unread[size:]
	return int(value)
}

func (r *Reader) readSized() []byte { return r.readBytes(r.readInteger(len(r.unread))) }

// decodeRecord returns the kind that the record has for the caller.
func (r *Reader) decodeRecord(kind Kind) Kind {
	switch {
	case kind == KindRoute || kind == kindRepeatedRoute:
		r.decodeRoute(kind, &r.lastRoute)
		return KindRoute
	case kind == KindBest || kind == kindRepeatedBest:
		r.decodeRoute(kind, &r.lastBest)
		return KindBest
	case kind == kindTime:
		r.record.Time = time.Unix(0, int64(binary.BigEndian.Uint64(r.readBytes(8))))
	case kind == kindPeer:
		r.peers = append(r.peers, string(r.readSized()))
	case kind == kindSet:
		r.decodeSet()
	case kind == kindMembers:
		r.decodeMembers()
	case kind == kindProofs:
		r.nextProofs = make([][]byte, len(r.nextMembers))
		for index := range r.nextProofs {
			r.nextProofs[index] = slices.Clone(r.readSized())
		}
	case kind == kindRetired:
		r.nextRetiredFlags = r.readBytes(1)[0]
	case kind == kindPath:
		slot := r.readInteger(pathSlotCount)
		hops := make([]Hop, r.readInteger(len(r.unread)/hopSize+1))
		for index := range hops {
			data := r.readBytes(hopSize)
			hops[index] = Hop{binary.BigEndian.Uint32(data), data[4], data[5], model.SKI(data[6:])}
		}
		r.paths[slot] = hops
	case kind.hasEvent():
		if kind == KindStart {
			r.peers = r.peers[:1]
			r.lastRoute = routeFields{}
			r.lastBest = routeFields{}
		}
		r.record.Event = Event{}
		if json.Unmarshal(r.readSized(), &r.record.Event) != nil {
			r.failed = true
		}
	default:
		r.failed = true
	}
	return kind
}

func (r *Reader) decodeSet() {
	encoding := r.readSized()
	if len(encoding) == 0 {
		r.sets = nil
		return
	}
	r.sets = append(r.sets, slices.Clone(encoding))
}

func (r *Reader) decodeMembers() {
	slot := r.readInteger(len(r.sets))
	count := r.readInteger(len(r.unread)/bitmapSize + 1)
	if r.failed {
		return
	}
	r.nextSet = r.sets[slot]
	r.nextMembers = r.nextMembers[:0]
	r.nextProofs = nil
	for range count {
		r.nextMembers = append(r.nextMembers, [bitmapSize]byte(r.readBytes(bitmapSize)))
	}
}

func (r *Reader) readPrefix(isIPv6 bool) netip.Prefix {
	bits := int(r.readBytes(1)[0])
	var octets [16]byte
	copy(octets[:], r.readBytes((bits+7)/8))
	if isIPv6 {
		return netip.PrefixFrom(netip.AddrFrom16(octets), bits)
	}
	return netip.PrefixFrom(netip.AddrFrom4([4]byte(octets[:])), bits)
}

// decodeRoute replaces fields, unless kind is one that repeats them.
func (r *Reader) decodeRoute(kind Kind, fields *routeFields) {
	route := &r.record.Route
	isRepeated := kind > KindBest
	if !isRepeated {
		fixed := r.readBytes(2)
		fields.states = fixed[0]
		fields.flags = fixed[1]
		fields.isSet = true
	}
	prefix := route.Prefix
	states := fields.states
	flags := fields.flags
	if kind != kindRepeatedBest {
		prefix = r.readPrefix(states&flagIPv6 != 0)
	}
	if !isRepeated {
		fields.peerID, fields.pathSlot = uint64(r.readInteger(len(r.peers))), uint64(r.readInteger(pathSlotCount))
	}
	// An assignment of the whole struct would cost more than the decoding.
	route.Prefix, route.Peer, route.Hops, route.Signatures = prefix, r.peers[fields.peerID], r.paths[fields.pathSlot], route.Signatures[:0]
	route.State, route.PreviousState, route.Cause = model.RouteState(states&7), model.RouteState(states>>3&7), Cause(flags>>4)
	route.SignaturesOnly, route.Retained = flags&flagSignaturesOnly != 0, flags&flagRetained != 0
	route.WasUsable, route.Usable = flags&flagWasUsable != 0, flags&flagUsable != 0
	if route.Set != nil {
		route.Set, route.Members, route.Proofs = nil, nil, nil
	}
	if r.nextRetiredFlags&flagRetired != 0 {
		route.State = model.RouteRetired
	}
	if r.nextRetiredFlags&flagWasRetired != 0 {
		route.PreviousState = model.RouteRetired
	}
	r.nextRetiredFlags = 0
	if r.nextSet != nil {
		route.Set = r.nextSet
		route.Members = r.nextMembers
		route.Proofs = r.nextProofs
		r.nextSet = nil
		r.failed = r.failed || len(route.Members) != len(route.Hops) || states&flagSignatures == 0
	}
	r.failed = r.failed || !fields.isSet || !prefix.IsValid()
	for index := 0; states&flagSignatures != 0 && index < len(route.Hops) && !r.failed; index++ {
		route.Signatures = append(route.Signatures, [signatureSize]byte(r.readBytes(signatureSize)))
	}
}

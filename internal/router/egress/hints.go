package egress

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	// maxHintRoundTripTime limits hints to sessions within one site. They halve the peer's verification
	// time and add half to the bytes, and between sites bandwidth runs out before CPU time does.
	maxHintRoundTripTime = time.Millisecond
	// hintRingLength is the number of hints, 64 MiB, after which the oldest are overwritten.
	hintRingLength = 1 << 21
	hintCountBits  = 6
	// hintLifetime is how long the store is kept after its last use.
	hintLifetime = 2 * time.Second
)

// hintStore keeps the hints of received re-signs until the routes are sent on. A hint that is lost
// or outdated costs the peer time and changes no result, so nothing is ever invalidated.
type hintStore struct {
	ring [hintRingLength + bgpsec.MaxHops]p256.Hint
	// locations holds, by prefix, a position in ring and in its low hintCountBits a count.
	locations [rib.MaxPrefixes]uint32
	position  uint32
	isUsed    bool
}

// StoreHints keeps the hints of the most recent hops of the selected route to a prefix, if a sender needs them.
func (p *Pipeline) StoreHints(_ *rib.Tx, index rib.Index, hints []p256.Hint) {
	if !slices.ContainsFunc(p.hintSenders, func(sender *Sender) bool { return sender.queue.advertised.Contains(index) }) {
		return
	}
	if p.hints == nil && !p.mapHintStore() {
		return
	}
	store := p.hints
	store.locations[index] = store.position<<hintCountBits | uint32(copy(store.ring[store.position:], hints))
	store.isUsed = true
	store.position = (store.position + uint32(len(hints))) % hintRingLength
}

// mapHintStore uses an anonymous mapping, in which only the written pages take memory.
func (p *Pipeline) mapHintStore() bool {
	mapping, err := unix.Mmap(-1, 0, int(unsafe.Sizeof(hintStore{})), unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return false
	}
	p.hints = (*hintStore)(unsafe.Pointer(&mapping[0]))
	go func() {
		for isUsed := true; isUsed; {
			time.Sleep(hintLifetime)
			isUsed = false
			p.options.Table.Update(transition.CauseLocal, func(*rib.Tx) {
				isUsed = p.hints.isUsed || slices.ContainsFunc(p.hintSenders, func(sender *Sender) bool { return sender.queue.resigned.Len() > 0 })
				p.hints.isUsed = false
				if !isUsed {
					p.hints = nil
				}
			})
		}
		_ = unix.Munmap(mapping) // Cannot fail for a whole mapping.
	}()
	return true
}

// getHints returns memory of the store, which may be nil.
func (s *hintStore) getHints(index rib.Index) []p256.Hint {
	if s == nil {
		return nil
	}
	location := s.locations[index]
	return s.ring[location>>hintCountBits:][:location%(1<<hintCountBits)]
}

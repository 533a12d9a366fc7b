package rib

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
)

// Route packs an AttributesID and a state. The zero Route is absent.
type Route uint32

const stateBits = 3

// NewRoute returns the route with the given attributes and state.
func NewRoute(id AttributesID, state model.RouteState) Route {
	return Route(id)<<stateBits | Route(state)
}

// State returns the route's validation state.
func (r Route) State() model.RouteState { return model.RouteState(r & (1<<stateBits - 1)) }

// Attributes returns the ID of the route's attributes.
func (r Route) Attributes() AttributesID { return AttributesID(r >> stateBits) }

// Slot selects one of the two routes that a source can have to a prefix. It has both only
// while a pending route waits to replace its verified predecessor.
type Slot uint8

// The slots.
const (
	SlotUsable Slot = iota
	SlotUnusable
	SlotCount
)

// Slot returns the slot that holds routes in this state.
func (r Route) Slot() Slot {
	if r.State().IsUsable() {
		return SlotUsable
	}
	return SlotUnusable
}

type slotArrays struct {
	routes array[Route]
	// signatureOffsets is written only for signed routes, so unsigned ones do not pay for it.
	signatureOffsets array[uint32]
	count            int
}

// Source is a peer's Adj-RIB-In, or the router's own routes.
type Source struct {
	name        string
	internal    bool
	routerID    netip.Addr
	number      uint16
	slots       [SlotCount]slotArrays
	counts      StateCounts
	prefixCount int
	// arrivalTimes is written only for pending routes.
	arrivalTimes array[time.Duration]
	// updateNumbers is written only by SetUpdateNumber.
	updateNumbers array[uint32]
}

// AddSource returns a source without routes. Its name is the last tie-break of selection.
func (t *Table) AddSource(name string, internal bool) *Source {
	number := slices.Index(t.sources[1:], nil) + 1
	if number == 0 {
		number, t.sources = len(t.sources), append(t.sources, nil)
	}
	source := &Source{name: name, internal: internal, number: uint16(number)}
	source.grow(t.capacity)
	t.sources[number] = source
	return source
}

// RemoveSource withdraws a source's routes and frees it.
func (t *Table) RemoveSource(source *Source) {
	t.WithdrawAll(source)
	t.sources[source.number] = nil
	source.free()
}

// WithdrawAll removes every route of source.
func (t *Table) WithdrawAll(source *Source) {
	for index := Index(0); source.prefixCount > 0; index++ {
		t.Withdraw(source, index)
	}
}

// SetRouterID sets the BGP identifier that selection compares.
func (t *Table) SetRouterID(source *Source, routerID netip.Addr) {
	changed := source.routerID != routerID
	source.routerID = routerID
	if changed && source.prefixCount > 0 {
		t.reselectAll()
	}
}

func (s *Source) grow(capacity int) {
	for slot := range s.slots {
		s.slots[slot].routes.grow(capacity)
		s.slots[slot].signatureOffsets.grow(capacity)
	}
	s.arrivalTimes.grow(capacity)
	s.updateNumbers.grow(capacity)
}

func (s *Source) free() {
	for slot := range s.slots {
		s.slots[slot].routes.free()
		s.slots[slot].signatureOffsets.free()
	}
	s.arrivalTimes.free()
	s.updateNumbers.free()
}

// Name returns the name given to AddSource.
func (s *Source) Name() string { return s.name }

// RouterID returns the value given to SetRouterID.
func (s *Source) RouterID() netip.Addr { return s.routerID }

// IsInternal reports whether the source is an iBGP peer.
func (s *Source) IsInternal() bool { return s.internal }

// GetCounts counts the source's routes by state. The count of StateAbsent is meaningless.
func (s *Source) GetCounts() StateCounts { return s.counts }

// PrefixCount returns the number of prefixes to which the source has a route.
func (s *Source) PrefixCount() int { return s.prefixCount }

// GetRoute returns the source's route to a prefix in one slot.
func (s *Source) GetRoute(slot Slot, index Index) Route {
	if s.slots[slot].count == 0 {
		return 0 // Reading an unwritten array would fault its pages in.
	}
	return s.slots[slot].routes.items[index]
}

// GetLatestRoute returns the route to a prefix that the source sent last.
func (s *Source) GetLatestRoute(index Index) Route {
	if route := s.GetRoute(SlotUnusable, index); route != 0 {
		return route
	}
	return s.GetRoute(SlotUsable, index)
}

// GetArrivalTime returns the time that was stored with a pending route.
func (s *Source) GetArrivalTime(index Index) time.Duration { return s.arrivalTimes.items[index] }

// SetUpdateNumber notes which update to a prefix is the source's latest, for a caller that applies updates out of order.
func (s *Source) SetUpdateNumber(index Index, number uint32) { s.updateNumbers.items[index] = number }

// GetUpdateNumber returns the value given to SetUpdateNumber.
func (s *Source) GetUpdateNumber(index Index) uint32 { return s.updateNumbers.items[index] }

// GetSignatures returns a route's signatures, the most recent first. They are valid until the table changes.
func (t *Table) GetSignatures(source *Source, slot Slot, index Index) []p256.Signature {
	route := source.GetRoute(slot, index)
	if route == 0 || t.getRecord(route.Attributes()).hopCount == 0 {
		return nil
	}
	offset := source.slots[slot].signatureOffsets.items[index]
	return t.signatures.items[offset:][:t.getRecord(route.Attributes()).hopCount]
}

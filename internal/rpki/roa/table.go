// Package roa owns the table of validated ROA payloads and route origin validation (RFC 6811).
package roa

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/base/sortedset"
)

// State is the result of origin validation.
type State uint8

// The states of RFC 6811.
const (
	NotFound State = iota
	Valid
	Invalid
)

// String returns not-found, valid or invalid.
func (s State) String() string { return [...]string{"not-found", "valid", "invalid"}[s] }

// Payload authorizes ASN to originate Prefix and its more specific prefixes up to MaxLength.
type Payload struct {
	Prefix    netip.Prefix
	MaxLength uint8
	ASN       uint32
}

// Change announces or withdraws one payload.
type Change = sortedset.Change[Payload]

// Table is an immutable set of payloads whose entries hold no pointers. The zero value is empty.
type Table struct {
	ipv4 family[ipv4Words]
	ipv6 family[ipv6Words]

	digestOnce sync.Once
	digest     [sha256.Size]byte
}

// NewTable returns the table of payloads, which may be unsorted and contain duplicates.
func NewTable(payloads iter.Seq[Payload]) *Table {
	var ipv4 []entry[ipv4Words]
	var ipv6 []entry[ipv6Words]
	for payload := range payloads {
		if payload.Prefix.Addr().Is4() {
			ipv4 = append(ipv4, newEntry[ipv4Words](payload))
		} else {
			ipv6 = append(ipv6, newEntry[ipv6Words](payload))
		}
	}
	return &Table{ipv4: newFamily(sortedset.New(ipv4, compareEntries)), ipv6: newFamily(sortedset.New(ipv6, compareEntries))}
}

// Len returns the number of payloads.
func (t *Table) Len() int { return len(t.ipv4.entries) + len(t.ipv6.entries) }

// Validate returns the state of a route. An originASN of 0 stands for an unknown origin, as after
// an AS_SET, and matches no payload.
func (t *Table) Validate(prefix netip.Prefix, originASN uint32) State {
	route := Payload{Prefix: prefix, ASN: originASN}
	switch {
	case t.Len() == 0:
		return NotFound
	case prefix.Addr().Is4():
		return t.ipv4.validateOrigin(newEntry[ipv4Words](route))
	default:
		return t.ipv6.validateOrigin(newEntry[ipv6Words](route))
	}
}

// GetDigest returns a hash of the payloads. Only the first call reads them.
func (t *Table) GetDigest() [sha256.Size]byte {
	t.digestOnce.Do(func() {
		hash := sha256.New()
		var record []byte
		for change := range IterateChanges(&Table{}, t) {
			payload := change.Item
			address := payload.Prefix.Addr().As16()
			record = append(record[:0], address[:]...)
			record = append(record, uint8(payload.Prefix.Bits()), payload.MaxLength)
			record = binary.BigEndian.AppendUint32(record, payload.ASN)
			hash.Write(record)
		}
		hash.Sum(t.digest[:0])
	})
	return t.digest
}

// Equal reports whether both tables hold the same payloads.
func (t *Table) Equal(other *Table) bool {
	return t == other || slices.Equal(t.ipv4.entries, other.ipv4.entries) && slices.Equal(t.ipv6.entries, other.ipv6.entries)
}

// IterateDescending yields the IPv4 payloads and then the IPv6 ones, each from the highest address to the lowest.
func (t *Table) IterateDescending() iter.Seq[Payload] {
	return func(yield func(Payload) bool) {
		_ = yieldDescending(t.ipv4.entries, yield) && yieldDescending(t.ipv6.entries, yield)
	}
}

func yieldDescending[A addressWords](entries []entry[A], yield func(Payload) bool) bool {
	for _, entry := range slices.Backward(entries) {
		if !yield(entry.toPayload()) {
			return false
		}
	}
	return true
}

// IterateChanges yields the changes that turn before into after.
func IterateChanges(before, after *Table) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		if before != after && yieldChanges(before.ipv4.entries, after.ipv4.entries, yield) {
			yieldChanges(before.ipv6.entries, after.ipv6.entries, yield)
		}
	}
}

func yieldChanges[A addressWords](before, after []entry[A], yield func(Change) bool) bool {
	for change := range sortedset.Diff(before, after, compareEntries) {
		if !yield(Change{Item: change.Item.toPayload(), Withdraw: change.Withdraw}) {
			return false
		}
	}
	return true
}

// Delta accumulates changes in compact form. The zero value is empty.
type Delta struct {
	ipv4 []sortedset.Change[entry[ipv4Words]]
	ipv6 []sortedset.Change[entry[ipv6Words]]
}

// Add appends a change.
func (d *Delta) Add(change Change) {
	if change.Item.Prefix.Addr().Is4() {
		d.ipv4 = appendChange(d.ipv4, change)
	} else {
		d.ipv6 = appendChange(d.ipv6, change)
	}
}

func appendChange[A addressWords](changes []sortedset.Change[entry[A]], change Change) []sortedset.Change[entry[A]] {
	return append(changes, sortedset.Change[entry[A]]{Item: newEntry[A](change.Item), Withdraw: change.Withdraw})
}

// Len returns the number of changes.
func (d *Delta) Len() int { return len(d.ipv4) + len(d.ipv6) }

// Apply consumes delta and returns the resulting table, which is t if delta is empty.
// Its errors are those of sortedset.Apply.
func (t *Table) Apply(delta Delta) (*Table, error) {
	if delta.Len() == 0 {
		return t, nil
	}
	ipv4, err := t.ipv4.applyChanges(delta.ipv4)
	if err != nil {
		return nil, err
	}
	ipv6, err := t.ipv6.applyChanges(delta.ipv6)
	if err != nil {
		return nil, err
	}
	return &Table{ipv4: ipv4, ipv6: ipv6}, nil
}

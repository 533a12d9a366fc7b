package policy

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/gaissmai/bart"

	"pathseal.example/pathseal/internal/bgp"
)

// prefixEntry matches the prefixes within prefix that have a length from minLength to maxLength.
type prefixEntry struct {
	prefix               netip.Prefix
	minLength, maxLength int
}

// lengthSet has one bit for each prefix length from 0 to 128.
type lengthSet [3]uint64

// PrefixList is an immutable set of prefix ranges. A nil list matches nothing.
type PrefixList struct {
	// Each value includes the lengths of all covering entries, so one longest-prefix match decides.
	lengths bart.Table[lengthSet]
	digest  [sha256.Size]byte
}

func newPrefixList(entries []prefixEntry) *PrefixList {
	list := &PrefixList{}
	hash := sha256.New()
	slices.SortFunc(entries, func(left, right prefixEntry) int { return left.prefix.Bits() - right.prefix.Bits() })
	var encoded []byte
	for _, entry := range entries {
		lengths, _ := list.lengths.LookupPrefix(entry.prefix)
		for length := entry.minLength; length <= entry.maxLength; length++ {
			lengths[length/64] |= 1 << (length % 64)
		}
		list.lengths.Insert(entry.prefix, lengths)
		encoded = append(entry.prefix.AppendTo(encoded[:0]), ' ', byte(entry.minLength), byte(entry.maxLength))
		hash.Write(encoded)
	}
	hash.Sum(list.digest[:0])
	return list
}

func parsePrefixList(key string, texts []string) (*PrefixList, error) {
	entries, err := parseSetting(key, texts, parsePrefixEntry)
	return newPrefixList(entries), err
}

func (l *PrefixList) equal(other *PrefixList) bool {
	return l == other || l != nil && other != nil && l.digest == other.digest
}

func (l *PrefixList) matches(prefix bgp.Prefix) bool {
	if l == nil {
		return false
	}
	lengths, _ := l.lengths.Lookup(prefix.Netip().Addr())
	return lengths[prefix.Bits/64]>>(prefix.Bits%64)&1 != 0
}

// covers reports whether prefix is within the prefix of an entry, whatever the entry's lengths.
func (l *PrefixList) covers(prefix bgp.Prefix) (found bool) {
	if l != nil {
		_, found = l.lengths.LookupPrefix(prefix.Netip())
	}
	return found
}

// Filter is a peer's prefix filter for one direction. The zero value permits everything.
type Filter struct{ named, allow, deny *PrefixList }

func (f Filter) equal(other Filter) bool {
	return f.named.equal(other.named) && f.allow.equal(other.allow) && f.deny.equal(other.deny)
}

func (f *Filter) allowsAll() bool { return f.named == nil && f.allow == nil }

func (f *Filter) permits(prefix bgp.Prefix) bool {
	return *f == Filter{} || (f.allowsAll() || f.named.matches(prefix) || f.allow.matches(prefix)) && !f.deny.matches(prefix)
}

func (f *Filter) covers(prefix bgp.Prefix) bool {
	return (f.allowsAll() || f.named.covers(prefix) || f.allow.covers(prefix)) && !f.deny.matches(prefix)
}

// ParsePrefix parses a prefix and refuses one that has host bits set.
func ParsePrefix(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return prefix, fmt.Errorf("invalid prefix %.80q: expected a value such as 198.51.100.0/24 or 2001:db8::/32", text)
	}
	return prefix, ValidatePrefix(prefix)
}

// ValidatePrefix refuses an unset prefix and one that has host bits set.
func ValidatePrefix(prefix netip.Prefix) error {
	if !prefix.IsValid() {
		return errors.New("prefix is missing")
	}
	if prefix != prefix.Masked() {
		return fmt.Errorf("prefix %s has host bits set: expected %s", prefix, prefix.Masked())
	}
	return nil
}

// parsePrefixEntry parses "PREFIX [ge LENGTH] [le LENGTH]". Without a length it matches only PREFIX itself.
func parsePrefixEntry(text string) (prefixEntry, error) {
	entry, err := parsePrefixFields(strings.Fields(text))
	if err != nil {
		return entry, fmt.Errorf("prefix rule %.120q: %w", text, err)
	}
	return entry, nil
}

func parsePrefixFields(fields []string) (prefixEntry, error) {
	if len(fields)%2 == 0 {
		return prefixEntry{}, errors.New("expected PREFIX [ge LENGTH] [le LENGTH]")
	}
	prefix, err := ParsePrefix(fields[0])
	entry := prefixEntry{prefix, prefix.Bits(), prefix.Bits()}
	if err != nil || len(fields) == 1 {
		return entry, err
	}
	entry.maxLength = prefix.Addr().BitLen()
	for index := 1; index < len(fields); index += 2 {
		length, err := strconv.Atoi(fields[index+1])
		switch {
		case err != nil || length < entry.minLength || length > entry.maxLength:
			return entry, fmt.Errorf("length %.20q is not between %d and %d", fields[index+1], entry.minLength, entry.maxLength)
		case fields[index] == "ge":
			entry.minLength = length
		case fields[index] == "le":
			entry.maxLength = length
		default:
			return entry, fmt.Errorf("operator %.20q is neither ge nor le", fields[index])
		}
	}
	return entry, nil
}

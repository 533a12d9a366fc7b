package policy

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	standardCommunitySize = 4
	extendedCommunitySize = 8
	largeCommunitySize    = 12
)

// Community is the wire form of a standard (RFC 1997) or large (RFC 8092) community.
// The empty Community is on no route, and adding it changes nothing.
type Community string

const (
	communityGracefulShutdown  Community = "\xff\xff\x00\x00" // RFC 8326
	communityBlackhole         Community = "\xff\xff\x02\x9a" // RFC 7999
	communityNoExport          Community = "\xff\xff\xff\x01"
	communityNoAdvertise       Community = "\xff\xff\xff\x02"
	communityNoExportSubconfed Community = "\xff\xff\xff\x03"
	// communityUnsignedOrigin, 4294967295:0:1, passes only from a Pathseal reflector to a Pathseal peer. It
	// marks an empty path that came from a legacy router, which on a BGPsec session would look signed.
	communityUnsignedOrigin Community = "\xff\xff\xff\xff\x00\x00\x00\x00\x00\x00\x00\x01"
)

var communitiesByName = map[string]string{
	"graceful-shutdown": "65535:0", "blackhole": "65535:666", "no-export": "65535:65281", "no-advertise": "65535:65282",
}

// ParseCommunity parses "A:B", "A:B:C" or the name of a well-known community.
func ParseCommunity(text string) (Community, error) {
	pattern, err := parseCommunityPattern(text)
	var value []byte
	for _, field := range pattern {
		switch {
		case field.first != field.last:
			return "", fmt.Errorf("community %.80q must be a single value, not a range", text)
		case pattern.getSize() == standardCommunitySize:
			value = binary.BigEndian.AppendUint16(value, uint16(field.first))
		default:
			value = binary.BigEndian.AppendUint32(value, field.first)
		}
	}
	return Community(value), err
}

func (c Community) isIn(transitive []byte) bool {
	if c == "" || len(transitive) == 0 {
		return false
	}
	for values := bgp.GetCommunityValues(transitive, len(c)); len(values) >= len(c); values = values[len(c):] {
		if Community(values[:len(c)]) == c {
			return true
		}
	}
	return false
}

// addTo replaces *transitive with an edited copy, unless it has the community. If the attribute has no space for the community,
// it sets *isOversized, and the route must not be used.
func (c Community) addTo(transitive *[]byte, isOversized *bool) {
	if c == "" || c.isIn(*transitive) {
		return
	}
	values := append(make([]byte, 0, 256), bgp.GetCommunityValues(*transitive, len(c))...)
	edited, fits := bgp.ReplaceCommunityValues(*transitive, len(c), append(values, c...))
	*transitive, *isOversized = edited, *isOversized || !fits
}

func (c Community) removeFrom(transitive []byte) []byte {
	if !c.isIn(transitive) {
		return transitive
	}
	return removeCommunities(transitive, len(c), func(value []byte) bool { return Community(value) == c })
}

// removeCommunities returns transitive itself if no community of the given size matches, and otherwise an edited copy.
func removeCommunities(transitive []byte, size int, matches func(value []byte) bool) []byte {
	values := bgp.GetCommunityValues(transitive, size)
	if len(values) == 0 {
		return transitive
	}
	kept := make([]byte, 0, 256)
	for value := range slices.Chunk(values, size) {
		if !matches(value) {
			kept = append(kept, value...)
		}
	}
	if len(kept) == len(values) {
		return transitive
	}
	transitive, _ = bgp.ReplaceCommunityValues(transitive, size, kept) // The attribute shrinks.
	return transitive
}

// isOriginStateCommunity recognizes the extended community that an eBGP peer must not set (RFC 8097 section 2).
func isOriginStateCommunity(value []byte) bool { return value[0] == 0x43 && value[1] == 0x00 }

// numberRange is an inclusive range.
type numberRange struct{ first, last uint32 }

func (r numberRange) contains(number uint32) bool { return number-r.first <= r.last-r.first }

// parseNumberRange parses "N", "FIRST-LAST" or "*".
func parseNumberRange(text string, bitCount int) (numberRange, error) {
	if text == "*" {
		return numberRange{0, 1<<bitCount - 1}, nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, bitCount)
	last, lastErr := strconv.ParseUint(lastText, 10, bitCount)
	if firstErr != nil || lastErr != nil || first > last {
		return numberRange{}, fmt.Errorf("%.80q is not a %d-bit number, an ascending range FIRST-LAST or *", text, bitCount)
	}
	return numberRange{uint32(first), uint32(last)}, nil
}

// communityPattern has one range for each of the two or three fields of a community.
type communityPattern []numberRange

func parseCommunityPattern(text string) (communityPattern, error) {
	if value, isName := communitiesByName[text]; isName {
		text = value
	}
	fields := strings.Split(text, ":")
	if len(fields) != 2 && len(fields) != 3 {
		return nil, fmt.Errorf(
			"community %.80q is invalid: expected A:B, A:B:C, no-export, no-advertise, graceful-shutdown or blackhole", text)
	}
	var pattern communityPattern
	for _, field := range fields {
		values, err := parseNumberRange(field, 16*(len(fields)-1))
		if err != nil {
			return nil, fmt.Errorf("community %.80q: %w", text, err)
		}
		pattern = append(pattern, values)
	}
	if pattern[0].first == bgp.KeyCommunityAdministrator && pattern[0].last == pattern[0].first {
		return nil, fmt.Errorf("community %.80q: its first field is reserved for key communities, which no policy sees", text)
	}
	return pattern, nil
}

func (p communityPattern) getSize() int {
	if len(p) == 2 {
		return standardCommunitySize
	}
	return largeCommunitySize
}

func (p communityPattern) matchesValue(value []byte) bool {
	order := binary.BigEndian
	if len(p) == 2 {
		return p[0].contains(uint32(order.Uint16(value))) && p[1].contains(uint32(order.Uint16(value[2:])))
	}
	return p[0].contains(order.Uint32(value)) && p[1].contains(order.Uint32(value[4:])) && p[2].contains(order.Uint32(value[8:]))
}

func (p communityPattern) isIn(transitive []byte) bool {
	for value := range slices.Chunk(bgp.GetCommunityValues(transitive, p.getSize()), p.getSize()) {
		if p.matchesValue(value) {
			return true
		}
	}
	return false
}

package mrt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	// MaxDumpSize limits the selected routes of a dump, and so the memory that reading it takes. A
	// route takes about 100 bytes.
	MaxDumpSize = 256 << 20

	// A chunk is full once it lacks capacity for one more record, so that it never has to grow.
	chunkSize             = 4 << 20
	maxSelectedRecordSize = 256 << 10
	// maxAttributesSize leaves space for widening 2-byte ASNs within a 16-bit length.
	maxAttributesSize = 32_000

	attributeNextHop   = 3
	attributeMPUnreach = 15
)

// UpdateEncoding is the encoding of Dump.Updates.
var UpdateEncoding = bgp.Encoding{FourByteASN: true}

var (
	errOtherFamily    = errors.New("not an IPv4 or IPv6 unicast prefix")
	errNoAttributes   = errors.New("no BGP attributes")
	errAttributesSize = fmt.Errorf("the attributes are truncated or exceed %d bytes", maxAttributesSize)
	errNoNextHop      = errors.New("no next hop of the prefix's address family")
	errASPathLoop     = errors.New("the AS path contains the router's own ASN")
)

// Dump holds the usable route with the shortest AS path to each prefix of a table dump. In
// concatenated dumps a prefix can occur again; the later route then replaces the earlier.
type Dump struct {
	// SkippedCounts counts the unusable entries by cause.
	SkippedCounts map[string]int
	// chunks holds whole TABLE_DUMP_V2 records with one entry each.
	chunks [][]byte
}

// FormatSkippedCounts lists SkippedCounts as "cause (count)".
func (d *Dump) FormatSkippedCounts() string {
	causes := slices.Sorted(maps.Keys(d.SkippedCounts))
	for index, cause := range causes {
		causes[index] = fmt.Sprintf("%s (%d)", cause, d.SkippedCounts[cause])
	}
	return strings.Join(causes, "; ")
}

// NewReader returns the selected routes as a TABLE_DUMP_V2 dump.
func (d *Dump) NewReader() io.Reader { return new(net.Buffers(slices.Clone(d.chunks))) }

// Updates yields, for each route, a new UPDATE body that announces it.
func (d *Dump) Updates() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, chunk := range d.chunks {
			for len(chunk) > 0 {
				kind, size := parseHeader(chunk)
				var body []byte
				// routeSelector encoded the record, so neither step can fail.
				parseRecord(kind, chunk[headerSize:][:size], func(route entry) { body, _ = route.appendUpdate(make([]byte, 0, size)) })
				if body != nil && !yield(body) {
					return
				}
				chunk = chunk[headerSize+size:]
			}
		}
	}
}

// appendUpdate appends to the empty dst an UPDATE body with the prefix in MP_REACH_NLRI.
func (e *entry) appendUpdate(dst []byte) ([]byte, error) {
	dst = append(dst, 0, 0, 0, 0)
	prefix := bgp.PrefixFrom(e.prefix)
	nextHop := e.nextHop
	for attributes := cryptobyte.String(e.attributes); !attributes.Empty(); {
		attribute := attributes
		var value cryptobyte.String
		isExtended := attribute[0]&flagExtendedLength != 0
		if !attributes.Skip(2) || isExtended && !attributes.ReadUint16LengthPrefixed(&value) ||
			!isExtended && !attributes.ReadUint8LengthPrefixed(&value) {
			return dst, errAttributesSize
		}
		switch code := attribute[1]; code {
		case attributeMPUnreach:
		case attributeNextHop, attributeMPReach:
			if code == attributeMPReach {
				value = parseMultiprotocolNextHop(value)
			}
			if isNextHopOfFamily(value, prefix.Family) {
				nextHop = value
			}
		default:
			dst = append(dst, attribute[:len(attribute)-len(attributes)]...)
		}
	}
	if !isNextHopOfFamily(nextHop, prefix.Family) {
		return dst, errNoNextHop
	}
	dst = append(dst, flagOptional, attributeMPReach, 0)
	start := len(dst)
	dst = append(append(dst, 0, prefix.Family.AFI(), safiUnicast, byte(len(nextHop))), nextHop...)
	dst = prefix.AppendNLRI(append(dst, 0))
	dst[start-1] = byte(len(dst) - start)
	binary.BigEndian.PutUint16(dst[2:], uint16(len(dst)-4))
	return dst, nil
}

// parseMultiprotocolNextHop accepts MP_REACH_NLRI reduced to the next hop (RFC 6396 section 4.3.4)
// and the complete attribute, which starts with the AFI's zero octet.
func parseMultiprotocolNextHop(value cryptobyte.String) (nextHop cryptobyte.String) {
	if len(value) > 0 && value[0] == 0 {
		value.Skip(3)
	}
	value.ReadUint8LengthPrefixed(&nextHop)
	return nextHop
}

func isNextHopOfFamily(nextHop []byte, family bgp.Family) bool {
	return family == bgp.IPv4 && len(nextHop) == 4 || family == bgp.IPv6 && (len(nextHop) == 16 || len(nextHop) == 32)
}

// routeSelector builds a Dump. In every format, the entries of one prefix are consecutive.
type routeSelector struct {
	dump     Dump
	localASN uint32
	// encoder holds the last chunk, and fullChunksSize is the size of the others.
	encoder        Encoder
	fullChunksSize int
	// The last record: its prefix, AS path length and offset in the encoder.
	prefix                  netip.Prefix
	pathLength, recordStart int

	body   []byte
	update bgp.Update
}

func (s *routeSelector) getSize() int { return s.fullChunksSize + len(s.encoder.Buffer) }

func (s *routeSelector) addEntry(route entry) {
	if err := s.parseEntry(route); err != nil {
		s.dump.SkippedCounts[err.Error()]++
		return
	}
	encoder := &s.encoder
	pathLength := bgp.ASPathLength(s.update.Attributes.ASPath)
	switch {
	case route.prefix == s.prefix && pathLength >= s.pathLength:
		return
	case route.prefix == s.prefix:
		encoder.Buffer = encoder.Buffer[:s.recordStart]
	case encoder.Buffer == nil:
		encoder.Buffer = make([]byte, 0, chunkSize)
		unknown := netip.IPv4Unspecified()
		encoder.AppendPeerIndex(unknown, []Peer{{RouterID: unknown, Address: unknown}})
	case len(encoder.Buffer) > chunkSize-maxSelectedRecordSize:
		s.dump.chunks, s.fullChunksSize = append(s.dump.chunks, encoder.Buffer), s.getSize()
		encoder.Buffer = make([]byte, 0, chunkSize)
	}
	s.prefix = route.prefix
	s.pathLength = pathLength
	s.recordStart = len(encoder.Buffer)
	prefix := bgp.PrefixFrom(route.prefix)
	encoder.BeginPrefix(prefix)
	encoder.AppendRoute(0, &s.update.Attributes, s.update.NextHop[prefix.Family].As16())
}

// parseEntry decodes route into s.update, or returns why it is unusable.
func (s *routeSelector) parseEntry(route entry) (err error) {
	switch {
	case !route.prefix.IsValid():
		return errOtherFamily
	case len(route.attributes) == 0:
		return errNoAttributes
	case len(route.attributes) > maxAttributesSize:
		return errAttributesSize
	}
	s.body, err = route.appendUpdate(s.body[:0])
	if err != nil {
		return err
	}
	err = bgp.ParseUpdate(s.body, bgp.Encoding{FourByteASN: !route.hasTwoByteASNs}, &s.update)
	if notification, ok := errors.AsType[*bgp.Notification](err); ok {
		return errors.New(notification.Reason)
	}
	if s.update.Malformed == nil && bgp.ASPathContains(s.update.Attributes.ASPath, s.localASN) {
		return errASPathLoop
	}
	return s.update.Malformed
}

func (s *routeSelector) finishDump(recordCount int) (*Dump, error) {
	// An empty result would remove the routes of the previous import.
	if s.getSize() == 0 && len(s.dump.SkippedCounts) > 0 {
		return nil, fmt.Errorf("the MRT dump has no usable route; skipped entries: %s", s.dump.FormatSkippedCounts())
	}
	if s.getSize() == 0 && recordCount > 0 {
		return nil, errors.New("the MRT dump has no route; to remove the imported routes, import an empty file")
	}
	return &Dump{SkippedCounts: s.dump.SkippedCounts, chunks: append(s.dump.chunks, s.encoder.Buffer)}, nil
}

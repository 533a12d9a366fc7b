package checker

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
)

// noPeer is the Burst.peerIndex of changes that began at the router itself.
const noPeer = -1

// Burst is a series of best-route changes at one router, within one prefix class and with one cause.
type Burst struct {
	// start and end are Unix times in milliseconds.
	start, end int64
	count      int32
	class      int32
	// peerIndex is the index in Fabric.peers of the peer whose UPDATEs brought the changes.
	peerIndex int32
	// reason is the justification at the router itself until a Tracer replaces it with the root cause.
	reason Reason
	// changesSigning means that the peer's route changed between signed and unsigned.
	changesSigning bool
}

// Bursts is sorted by class and start. Its encoding is compact, because a large lab has hundreds of millions.
type Bursts []Burst

func (s Bursts) findClass(class int32) (first, end int) {
	first = sort.Search(len(s), func(index int) bool { return s[index].class >= class })
	return first, first + sort.Search(len(s)-first, func(index int) bool { return s[first+index].class > class })
}

// findOverlap returns the index range of the bursts that overlap start to end.
// The bursts must be disjoint and of one class.
func (s Bursts) findOverlap(start, end int64) (first, last int) {
	first = sort.Search(len(s), func(index int) bool { return s[index].end >= start })
	for last = first; last < len(s) && s[last].start <= end; {
		last++
	}
	return first, last
}

// findReason returns the reason of the latest burst from start to end, or of an earlier one that exempts more.
func (s Bursts) findReason(start, end int64) (reason Reason) {
	first, last := s.findOverlap(start, end)
	for index := first; index < last; index++ {
		reason = selectReason(s[index].reason, reason)
	}
	return reason
}

// insertBurst keeps the bursts of one class disjoint by merging those that overlap added.
func (s Bursts) insertBurst(added Burst) Bursts {
	first, last := s.findOverlap(added.start, added.end)
	for _, burst := range s[first:last] {
		added.start, added.end = min(added.start, burst.start), max(added.end, burst.end)
		added.count = int32(min(int64(added.count)+int64(burst.count), math.MaxInt32))
		added.reason = selectReason(burst.reason, added.reason)
	}
	return slices.Replace(s, first, last, added)
}

// Encode returns the compact form that AppendDecoded reads.
func (s Bursts) Encode() []byte {
	var data []byte
	var previous Burst
	for _, b := range s {
		flags := int64(b.reason) << 1
		if b.changesSigning {
			flags |= 1
		}
		fields := [...]int64{
			b.start - previous.start, b.end - b.start, int64(b.count), int64(b.class - previous.class), int64(b.peerIndex), flags,
		}
		for _, field := range fields {
			data = binary.AppendVarint(data, field)
		}
		previous = b
	}
	return data
}

// MarshalText implements encoding.TextMarshaler.
func (s Bursts) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, s.Encode()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Bursts) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*s, err = Bursts(nil).AppendDecoded(data)
	}
	return err
}

// AppendDecoded appends the bursts of data, which is a result of Encode.
func (s Bursts) AppendDecoded(data []byte) (Bursts, error) {
	for b := (Burst{}); len(data) > 0; s = append(s, b) {
		var fields [6]int64
		for index := range fields {
			var size int
			fields[index], size = binary.Varint(data)
			if size <= 0 {
				return nil, errors.New("the encoded bursts are truncated")
			}
			data = data[size:]
		}
		start := b.start + fields[0]
		b = Burst{
			start, start + fields[1], int32(fields[2]), b.class + int32(fields[3]),
			int32(fields[4]), Reason(fields[5]>>1) % ReasonCount, fields[5]&1 != 0,
		}
	}
	return s, nil
}

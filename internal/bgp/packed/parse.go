package packed

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

// ErrMalformed is the error for a message whose routes cannot be determined. It ends the session.
var ErrMalformed = &bgp.Notification{
	Code: bgp.CodeUpdate, Reason: "a packed message is truncated or has an invalid record type, count, number or prefix set",
}

// Item is a decoded announcement or re-sign.
type Item struct {
	// Path and Set are positions in the Message.
	Path, Set int
	Members   Bitmap
	IsResign  bool

	attestationStart, attestationEnd int
}

// Message is a decoded SubtypeRoutes message. Templates and set encodings alias its body.
type Message struct {
	Paths []Path
	Sets  []Set
	Items []Item
	Trees []*Tree
	// Length is that of the body.
	Length int

	attestations []Attestation
	hasher       TreeHasher
}

// GetAttestations returns those of an item, the most recent hop's first.
func (m *Message) GetAttestations(item *Item) []Attestation {
	return m.attestations[item.attestationStart:item.attestationEnd]
}

// CountAttestations returns the number of attestations in all items.
func (m *Message) CountAttestations() int { return len(m.attestations) }

// Parse decodes the framing of body, and reuses the slices of m. It does not look into templates or sets.
func (m *Message) Parse(body []byte) error {
	m.Length = len(body)
	m.Paths = m.Paths[:0]
	m.Sets = m.Sets[:0]
	m.Items = m.Items[:0]
	clear(m.Trees)
	m.Trees = m.Trees[:0]
	m.attestations = m.attestations[:0]
	for input := cryptobyte.String(body); !input.Empty(); {
		recordType := input[0]
		isValid := false
		input = input[1:]
		switch recordType {
		case recordPath:
			isValid = parsePath(&input, pool.ExtendSlice(&m.Paths))
		case recordSetDefinition:
			set := pool.ExtendSlice(&m.Sets)
			isValid = input.ReadUint16LengthPrefixed((*cryptobyte.String)(&set.Encoding)) && len(set.Encoding) > 0
			set.Hash = HashSet(set.Encoding)
		case recordSetReference:
			m.Sets = append(m.Sets, Set{})
			isValid = input.CopyBytes(m.Sets[len(m.Sets)-1].Hash[:])
		case recordAnnouncement, recordResign:
			isValid = m.parseItem(&input, recordType == recordResign)
		case recordTree:
			isValid = m.parseTree(&input)
		}
		if !isValid {
			return ErrMalformed
		}
	}
	m.hasher.ComputeRoots(m.Trees)
	return nil
}

func parsePath(input *cryptobyte.String, path *Path) bool {
	var hopCount uint8
	var hops []byte
	if !input.ReadUint8(&hopCount) || hopCount == 0 || hopCount > bgpsec.MaxHops || !input.ReadBytes(&hops, int(hopCount)*hopLength) {
		return false
	}
	path.Hops = path.Hops[:0]
	for hop := range slices.Chunk(hops, hopLength) {
		path.Hops = append(path.Hops, bgpsec.Hop{ASN: binary.BigEndian.Uint32(hop), PCount: hop[4], Flags: hop[5], SKI: [20]byte(hop[6:])})
	}
	return input.ReadUint16LengthPrefixed((*cryptobyte.String)(&path.Template))
}

func (m *Message) parseItem(input *cryptobyte.String, isResign bool) bool {
	var count, length uint8
	var number uint16
	if isResign && !input.ReadUint8(&count) || !input.ReadUint16(&number) || int(number) >= len(m.Paths) || len(m.Sets) == 0 {
		return false
	}
	path := &m.Paths[number]
	if !isResign && len(path.Template) > 0 {
		count = uint8(len(path.Hops))
	}
	item := pool.ExtendSlice(&m.Items)
	item.Path = int(number)
	item.Set = len(m.Sets) - 1
	item.IsResign = isResign
	item.attestationStart = len(m.attestations)
	item.attestationEnd = len(m.attestations) + int(count)
	if count == 0 || int(count) > len(path.Hops) || !input.ReadUint8(&length) || !parseBitmap(input, length, &item.Members, nil) {
		return false
	}
	previous := &item.Members
	for range count {
		attestation := pool.ExtendSlice(&m.attestations)
		if !m.parseAttestation(input, attestation, previous) {
			return false
		}
		previous = &attestation.Members
	}
	return true
}

func (m *Message) parseAttestation(input *cryptobyte.String, attestation *Attestation, previous *Bitmap) bool {
	var length uint8
	if !input.ReadUint8(&length) || !parseBitmap(input, length&^leafFlag, &attestation.Members, previous) {
		return false
	}
	if length&leafFlag != 0 {
		return m.parseLeaf(input, attestation)
	}
	attestation.Tree, attestation.Salt, attestation.Leaf = nil, Salt{}, 0
	return input.CopyBytes(attestation.Signature[:])
}

// parseBitmap refuses a repetition if previous is nil.
func parseBitmap(input *cryptobyte.String, length uint8, bitmap, previous *Bitmap) bool {
	var octets []byte
	if !input.ReadBytes(&octets, int(length)) || len(octets) > BitmapLength || len(octets) == repeatedBitmap && previous == nil {
		return false
	}
	if len(octets) == repeatedBitmap {
		*bitmap = *previous
	} else {
		*bitmap = DecodeBitmap(octets)
	}
	return true
}

// ParseRequests decodes the body of a SubtypeRequest message.
func ParseRequests(body []byte) (requests []Request, err error) {
	if len(body)%requestLength != 0 {
		return nil, ErrMalformed
	}
	for request := range slices.Chunk(body, requestLength) {
		requests = append(requests, Request{SetHash(request), DecodeBitmap(request[len(SetHash{}):])})
	}
	return requests, nil
}

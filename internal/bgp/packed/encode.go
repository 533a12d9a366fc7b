package packed

import (
	"encoding/binary"
	"net/netip"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// The extension messages of bgp.FeaturePacked.
const (
	// SubtypeRoutes carries announcements and re-signs.
	SubtypeRoutes = bgp.SubtypePacked
	// SubtypeRequest asks for announcements, with the definition of their set.
	SubtypeRequest = bgp.SubtypePacked + 1
)

// The records of a SubtypeRoutes message.
const (
	recordPath = iota + 1
	recordSetDefinition
	recordSetReference
	recordAnnouncement
	recordResign
	recordTree
)

const (
	// maxTemplateLength leaves space in a message for the largest set, path and announcement, with a minimal tree for each hop.
	maxTemplateLength = 48 << 10
	// maxRecordOverhead is the length of one record of each kind, without its hops, template, set and attestations.
	maxRecordOverhead   = 4 + 3 + len(SetHash{}) + 5 + BitmapLength
	messageHeaderLength = bgp.HeaderLength + 4
	// repeatedBitmap is the length octet of a bitmap that equals the previous one in its record.
	repeatedBitmap    = 0
	attestationLength = 1 + BitmapLength + len(p256.Signature{})
	requestLength     = len(SetHash{}) + BitmapLength
)

// Path is what the routes of an announcement share besides their set.
type Path struct {
	// Hops has the most recent hop first.
	Hops []bgpsec.Hop
	// Template holds the other attributes; see AppendTemplate. A path for re-signs needs none.
	Template []byte
}

// Set names a prefix set.
type Set struct {
	Hash SetHash
	// Encoding is nil if the receiver is expected to have the set.
	Encoding []byte
}

// AppendTemplate appends the body of an UPDATE that announces the default route of family with attributes, whose
// paths must be empty. It returns false if they do not fit in a message.
func AppendTemplate(
	dst []byte, encoding bgp.Encoding, attributes *bgp.Attributes, nextHop netip.Addr, family bgp.Family,
) (extended []byte, fits bool) {
	extended, fits = bgp.AppendAnnouncements(dst, encoding, attributes, nextHop, []bgp.Prefix{{Family: family}})
	if !fits || len(extended)-len(dst) > maxTemplateLength {
		return dst, false
	}
	return append(extended[:len(dst)], extended[len(dst)+bgp.HeaderLength:]...), true
}

// Encoder appends records to a buffer of messages, for a session with extended messages. The zero value has no
// message open. Between Append and Finish, the caller appends nothing else to the buffer.
type Encoder struct {
	isOpen       bool
	messageStart int
	// pathNumbers holds, by the caller's key, one more than the number of a path in the open message.
	pathNumbers []uint16
	pathCount   uint16
	// set is the current set, and isSetDefined says that its record was a definition.
	set             SetHash
	isSetDefined    bool
	signatureOffset int
	treeEncoder
}

// Record is an announcement or a re-sign to encode.
type Record struct {
	// PathKey is a small number. Records with equal keys have equal paths.
	PathKey int
	Path    Path
	Set     *Set
	Members Bitmap
	// Attestations has one element per hop in an announcement, and one per changed hop in a re-sign.
	Attestations []Attestation
	IsResign     bool
}

// Append appends a record, after those for its path, its set and its trees if the message lacks them.
func (e *Encoder) Append(dst []byte, record *Record) []byte {
	maxLength := maxRecordOverhead + len(record.Path.Hops)*(hopLength+attestationLength) + len(record.Path.Template) + len(record.Set.Encoding)
	maxLength += getMaxTreeLength(record.Attestations)
	if e.isOpen && len(dst)-e.messageStart+maxLength > bgp.MaxExtendedMessageLength {
		dst = e.finishMessage(dst)
	}
	dst = pool.ReserveCapacity(dst, maxLength)
	isDefinition := record.Set.Encoding != nil
	needsSet := !e.isOpen || e.set != record.Set.Hash || isDefinition && !e.isSetDefined
	if !e.isOpen {
		e.isOpen = true
		e.messageStart = len(dst)
		dst = bgp.BeginExtension(dst, SubtypeRoutes)
	}
	if needsSet {
		dst = appendSet(dst, record.Set)
		e.set, e.isSetDefined = record.Set.Hash, isDefinition
	}
	dst = e.definePath(dst, record)
	isMinimal := bgp.MaxExtendedMessageLength < maxLength+messageHeaderLength
	var treeNumbers [bgpsec.MaxHops]uint16
	e.signatureOffset = 0
	for index := range record.Attestations {
		if attestation := &record.Attestations[index]; attestation.Tree != nil {
			start := len(dst)
			dst, treeNumbers[index] = e.defineTree(dst, attestation, isMinimal)
			if index == 0 && len(dst) > start {
				e.signatureOffset = start + 1 // The signature follows the type of the record.
			}
		}
	}
	if record.IsResign {
		dst = append(dst, recordResign, byte(len(record.Attestations)))
	} else {
		dst = append(dst, recordAnnouncement)
	}
	dst = appendBitmap(binary.BigEndian.AppendUint16(dst, e.pathNumbers[record.PathKey]-1), &record.Members)
	previous := &record.Members
	for index := range record.Attestations {
		attestation := &record.Attestations[index]
		lengthIndex := len(dst)
		if attestation.Members == *previous {
			dst = append(dst, repeatedBitmap)
		} else {
			dst = appendBitmap(dst, &attestation.Members)
		}
		if attestation.Tree == nil {
			if index == 0 {
				e.signatureOffset = len(dst)
			}
			dst = append(dst, attestation.Signature[:]...)
		} else {
			dst[lengthIndex] |= leafFlag
			dst = append(append(binary.BigEndian.AppendUint16(dst, treeNumbers[index]), attestation.Leaf), attestation.Salt[:]...)
		}
		previous = &attestation.Members
	}
	return dst
}

// GetSignatureOffset returns where in the buffer the last Append has written the signature of its record's first attestation.
// It returns 0 if that is the signature of a tree that the message already had.
func (e *Encoder) GetSignatureOffset() int { return e.signatureOffset }

func (e *Encoder) definePath(dst []byte, record *Record) []byte {
	if missingCount := record.PathKey + 1 - len(e.pathNumbers); missingCount > 0 {
		e.pathNumbers = append(e.pathNumbers, make([]uint16, missingCount)...)
	}
	if e.pathNumbers[record.PathKey] != 0 {
		return dst
	}
	e.pathCount++
	e.pathNumbers[record.PathKey] = e.pathCount
	return appendSized(appendHops(append(dst, recordPath), record.Path.Hops), record.Path.Template)
}

// Finish completes the open message, if there is one.
func (e *Encoder) Finish(dst []byte) []byte {
	e.forgetTrees()
	return e.finishMessage(dst)
}

func (e *Encoder) finishMessage(dst []byte) []byte {
	if !e.isOpen {
		return dst
	}
	e.isOpen = false
	e.pathNumbers = e.pathNumbers[:0]
	e.pathCount = 0
	e.forgetDefinitions()
	return bgp.FinishExtension(dst, e.messageStart)
}

func appendSized(dst, value []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(value))), value...)
}

// appendSet uses the definition, if there is one, or else the reference.
func appendSet(dst []byte, set *Set) []byte {
	if set.Encoding != nil {
		return appendSized(append(dst, recordSetDefinition), set.Encoding)
	}
	return append(append(dst, recordSetReference), set.Hash[:]...)
}

func appendBitmap(dst []byte, bitmap *Bitmap) []byte {
	octets := bitmap.Encode()
	length := max((bitmap.GetLimit()+7)/8, 1)
	return append(append(dst, byte(length)), octets[:length]...)
}

// Request asks for the routes to some members of a set.
type Request struct {
	Set     SetHash
	Members Bitmap
}

// AppendRequests appends SubtypeRequest messages.
func AppendRequests(dst []byte, requests []Request) []byte {
	const maxCount = 1000
	for ; len(requests) > 0; requests = requests[min(len(requests), maxCount):] {
		start := len(dst)
		dst = bgp.BeginExtension(dst, SubtypeRequest)
		for _, request := range requests[:min(len(requests), maxCount)] {
			octets := request.Members.Encode()
			dst = append(append(dst, request.Set[:]...), octets[:]...)
		}
		dst = bgp.FinishExtension(dst, start)
	}
	return dst
}

package ledger

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// This file packs entries and keys into strings, which take a seventh of the memory and hold no pointer for the collector.
// A packed string is the size of a text pool, the pool, and records. A record is its size, a bit mask of its nonzero fields,
// and those fields. Every number is an unsigned varint, and a text is its offset and length in the pool.

var errMalformedRecord = errors.New("a packed ledger record is malformed")

// recordCodec either packs or unpacks, so that one function lists the fields of a type for both directions.
type recordCodec struct {
	// packer is nil while unpacking.
	packer *packer
	// pool and input, the unread fields of the record, are set while unpacking.
	pool, input string
	isMalformed bool

	mask, nextBit uint64
	// previousSeconds is the base of the record's next time.
	previousSeconds int64
}

// packer accumulates one packed string.
type packer struct {
	pool, records, fields []byte
	// textOffsets, unless it is nil, makes equal texts share their bytes in the pool.
	textOffsets map[string]int
}

func (p *packer) addRecord(codeFields func(*recordCodec)) {
	codec := recordCodec{packer: p, nextBit: 1}
	p.fields = p.fields[:0]
	codeFields(&codec)
	var buffer [binary.MaxVarintLen64]byte
	mask := binary.AppendUvarint(buffer[:0], codec.mask)
	p.records = append(append(binary.AppendUvarint(p.records, uint64(len(mask)+len(p.fields))), mask...), p.fields...)
}

// takeString returns the packed string and empties p.
func (p *packer) takeString() string {
	p.fields = append(append(binary.AppendUvarint(p.fields[:0], uint64(len(p.pool))), p.pool...), p.records...)
	p.pool, p.records = p.pool[:0], p.records[:0]
	clear(p.textOffsets)
	return string(p.fields)
}

// unpacker reads the records of one packed string. The texts that it returns share the memory of that string.
type unpacker struct {
	recordCodec
	records string
}

func newUnpacker(packed string) unpacker {
	u := unpacker{recordCodec: recordCodec{input: packed}}
	u.pool = u.readSizedBytes()
	u.records = u.input
	return u
}

// openRecord makes the next record the input of u.recordCodec.
func (u *unpacker) openRecord() {
	u.input = u.records
	record := u.readSizedBytes()
	u.records, u.input = u.input, record
	u.mask, u.nextBit, u.previousSeconds = u.readNumber(), 1, 0
}

func (c *recordCodec) readNumber() (value uint64) {
	for index := range min(len(c.input), binary.MaxVarintLen64) {
		value |= uint64(c.input[index]&0x7f) << (7 * index)
		if c.input[index] < 0x80 {
			c.input = c.input[index+1:]
			return value
		}
	}
	c.isMalformed = true
	return 0
}

func (c *recordCodec) readSizedBytes() (content string) {
	size := c.readNumber()
	if size > uint64(len(c.input)) {
		c.isMalformed = true
		return ""
	}
	content, c.input = c.input[:size], c.input[size:]
	return content
}

// beginField reports whether the record has the next field. isSet says so while packing.
func (c *recordCodec) beginField(isSet bool) bool {
	bit := c.nextBit
	c.nextBit <<= 1
	if c.packer != nil && isSet {
		c.mask |= bit
	}
	return c.mask&bit != 0
}

// codeVarint writes and returns value while packing, and otherwise returns the next number.
func (c *recordCodec) codeVarint(value uint64) uint64 {
	if c.packer == nil {
		return c.readNumber()
	}
	c.packer.fields = binary.AppendUvarint(c.packer.fields, value)
	return value
}

// codePooledText is codeVarint for a text.
func (c *recordCodec) codePooledText(text string) string {
	if p := c.packer; p != nil {
		offset, isPooled := p.textOffsets[text]
		if !isPooled {
			offset, p.pool = len(p.pool), append(p.pool, text...)
			if p.textOffsets != nil {
				p.textOffsets[text] = offset
			}
		}
		c.codeVarint(uint64(offset))
		c.codeVarint(uint64(len(text)))
		return text
	}
	offset, size := c.readNumber(), c.readNumber()
	if offset > uint64(len(c.pool)) || size > uint64(len(c.pool))-offset {
		c.isMalformed = true
		return ""
	}
	return c.pool[offset : offset+size]
}

func (c *recordCodec) codeFlag(value *bool) { *value = c.beginField(*value) }

func (c *recordCodec) codePosition(value *uint64) {
	if c.beginField(*value != 0) {
		*value = c.codeVarint(*value)
	}
}

func (c *recordCodec) codeASN(value *uint32) {
	if c.beginField(*value != 0) {
		*value = uint32(c.codeVarint(uint64(*value)))
	}
}

func (c *recordCodec) codeASNs(values *[]uint32) {
	if !c.beginField(len(*values) > 0) {
		return
	}
	count := c.codeVarint(uint64(len(*values)))
	if c.packer != nil {
		for _, value := range *values {
			c.codeVarint(uint64(value))
		}
		return
	}
	for ; count > 0 && !c.isMalformed; count-- {
		*values = append(*values, uint32(c.readNumber()))
	}
}

func (c *recordCodec) codeText(value *string) {
	if c.beginField(*value != "") {
		*value = c.codePooledText(*value)
	}
}

func (c *recordCodec) codeBytes(value *[]byte) {
	if c.beginField(len(*value) > 0) {
		*value = []byte(c.codePooledText(string(*value)))
	}
}

func (c *recordCodec) codeSKI(value *model.SKI) {
	switch {
	case !c.beginField(!value.IsZero()):
	case c.packer != nil:
		c.codePooledText(string(value[:]))
	default:
		copy(value[:], c.codePooledText(""))
	}
}

// codeTime keeps the instant, in UTC.
func (c *recordCodec) codeTime(value *time.Time) {
	if !c.beginField(!value.IsZero()) {
		return
	}
	difference := value.Unix() - c.previousSeconds
	zigzag := c.codeVarint(uint64(difference<<1 ^ difference>>63))
	c.previousSeconds += int64(zigzag>>1) ^ -int64(zigzag&1)
	*value = time.Unix(c.previousSeconds, int64(c.codeVarint(uint64(value.Nanosecond()))&math.MaxInt32)).UTC()
}

// codeEntry defines a stored format: a new field goes at the end. While unpacking, entry must be zero.
func (c *recordCodec) codeEntry(entry *Entry) {
	c.codePosition(&entry.Position)
	c.codeTime(&entry.Time)
	c.codeText(&entry.Writer)
	c.codeText((*string)(&entry.Kind))
	c.codeASN(&entry.Member)
	c.codeText(&entry.Actor)
	c.codeText(&entry.Router)
	c.codeASN(&entry.ASN)
	c.codeSKI(&entry.SKI)
	c.codeTime(&entry.ExpiresAt)
	c.codeText((*string)(&entry.Cause))
	c.codeTime(&entry.OccurredAt)
	c.codeText(&entry.Reason)
	c.codeText(&entry.ID)
	c.codePosition(&entry.Basis)
	c.codeFlag(&entry.Imported)
	c.codeFlag(&entry.Estimated)
	c.codeTime(&entry.SuspectedAt)
	c.codeSKI(&entry.EnrolmentSKI)
	c.codeText(&entry.Subject)
	c.codeTime(&entry.IssuedUntil)
	c.codeASNs(&entry.Members)
	c.codeBytes(&entry.Proof)
}

// codeKey omits the SKI. Packed keys are never stored on disk. While unpacking, the other fields of key must be zero.
func (c *recordCodec) codeKey(key *Key) {
	c.codeASN(&key.ASN)
	c.codeASN(&key.Member)
	c.codeText(&key.Router)
	c.codePosition(&key.Position)
	c.codeTime(&key.CertifiedAt)
	c.codeTime(&key.PublishedAt)
	c.codeTime(&key.ExpiresAt)
	c.codeTime(&key.ActivatedAt)
	c.codeTime(&key.ReplacedAt)
	c.codeTime(&key.WithdrawnAt)
	c.codePosition(&key.Revocation.Position)
	c.codeTime(&key.Revocation.At)
	c.codeText(&key.Revocation.Actor)
	c.codeText((*string)(&key.Cause))
	c.codeText(&key.Revocation.Reason)
	c.codeTime(&key.Revocation.SuspectedAt)
	c.codeFlag(&key.ActivationEstimated)
	c.codeFlag(&key.ReplacementEstimated)
	c.codeTime(&key.ResumedAt)
	c.codeTime(&key.CauseChangedAt)
	c.codeTime(&key.ReportedStolenAt)
	c.codePosition(&key.EnrolmentEndPosition)
	c.codeFlag(&key.Imported)
}

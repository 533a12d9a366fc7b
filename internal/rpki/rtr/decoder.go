package rtr

import (
	"golang.org/x/crypto/cryptobyte"
)

// decoder reads the fields of a variable-length PDU. A failed read yields a zero value and makes
// checkEnd return an error.
type decoder struct {
	message   pdu
	remaining cryptobyte.String
	valid     bool
}

func newDecoder(message pdu) *decoder {
	return &decoder{message: message, remaining: cryptobyte.String(message[headerLength:]), valid: true}
}

func (d *decoder) hasMore() bool { return d.valid && !d.remaining.Empty() }

func (d *decoder) checkEnd() error {
	if !d.valid || !d.remaining.Empty() {
		return d.message.newMalformedError()
	}
	return nil
}

func (d *decoder) readFlag() bool { return d.readUint8()&1 != 0 }

func (d *decoder) readUint8() (value uint8) {
	d.valid = d.valid && d.remaining.ReadUint8(&value)
	return value
}

func (d *decoder) readUint32() (value uint32) {
	d.valid = d.valid && d.remaining.ReadUint32(&value)
	return value
}

func (d *decoder) readUint64() (value uint64) {
	d.valid = d.valid && d.remaining.ReadUint64(&value)
	return value
}

// readLengthPrefixed returns a slice of the PDU.
func (d *decoder) readLengthPrefixed() (data []byte) {
	length := d.readUint32()
	d.valid = d.valid && d.remaining.ReadBytes(&data, int(length))
	return data
}

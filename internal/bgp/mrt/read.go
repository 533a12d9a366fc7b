package mrt

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	// MaxRecordSize limits one record of a dump.
	MaxRecordSize = 4 << 20
	// MaxUpdatesSize limits the total size of what ReadUpdates returns.
	MaxUpdatesSize = 512 << 20
)

// UpdateEncoding is the encoding of the UPDATEs that ReadUpdates returns.
var UpdateEncoding = bgp.Encoding{FourByteASN: true}

var errTruncated = errors.New("the record is truncated")

// ReadUpdates reads a whole dump, and returns for each prefix the body of an UPDATE that announces
// its well-formed route with the shortest AS path.
func ReadUpdates(source io.Reader) (updates [][]byte, err error) {
	reader := recordReader{source: bufio.NewReaderSize(source, 64<<10)}
	for recordNumber, totalSize := 1, 0; totalSize <= MaxUpdatesSize; recordNumber++ {
		if _, err := reader.source.Peek(1); errors.Is(err, io.EOF) {
			return updates, nil
		}
		update, err := reader.readRecord()
		if err != nil {
			return nil, fmt.Errorf("MRT record %d: %w", recordNumber, err)
		}
		if update != nil {
			updates, totalSize = append(updates, update), totalSize+len(update)
		}
	}
	return nil, fmt.Errorf("the routes of the MRT dump exceed %d bytes", MaxUpdatesSize)
}

type recordReader struct {
	source       *bufio.Reader
	record, body []byte
	update       bgp.Update
}

// readRecord returns nil for a record that holds no unicast route.
func (r *recordReader) readRecord() (update []byte, err error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r.source, header[:]); err != nil {
		return nil, fmt.Errorf("%w: %w", errTruncated, err)
	}
	recordType, subtype, size := binary.BigEndian.Uint16(header[4:]), binary.BigEndian.Uint16(header[6:]), int(binary.BigEndian.Uint32(header[8:]))
	const firstAddPathSubtype = 8
	if recordType != typeTableDumpV2 || subtype >= firstAddPathSubtype {
		return nil, fmt.Errorf("type is %d, subtype %d: expected an uncompressed TABLE_DUMP_V2 (type 13) without ADD-PATH", recordType, subtype)
	}
	if size > MaxRecordSize {
		return nil, fmt.Errorf("length %d exceeds %d", size, MaxRecordSize)
	}
	r.record = slices.Grow(r.record[:0], size)[:size]
	if _, err := io.ReadFull(r.source, r.record); err != nil {
		return nil, fmt.Errorf("%w: %w", errTruncated, err)
	}
	if subtype == subtypeIPv4Unicast || subtype == subtypeIPv6Unicast {
		update, err = r.selectRoute(subtype == subtypeIPv6Unicast)
	}
	return update, err
}

func (r *recordReader) selectRoute(isIPv6 bool) (best []byte, err error) {
	input := cryptobyte.String(r.record)
	var nlri []byte
	var entryCount uint16
	if !input.Skip(4) || input.Empty() || !input.ReadBytes(&nlri, 1+(int(input[0])+7)/8) || !input.ReadUint16(&entryCount) {
		return nil, errTruncated
	}
	bestLength := 0
	for range entryCount {
		var attributes cryptobyte.String
		if !input.Skip(6) || !input.ReadUint16LengthPrefixed(&attributes) || !r.buildUpdate(attributes, nlri, isIPv6) {
			return nil, errTruncated
		}
		if err = r.checkUpdate(); err != nil {
			continue
		}
		if length := bgp.ASPathLength(r.update.Attributes.ASPath); best == nil || length < bestLength {
			best, bestLength = append(best[:0], r.body...), length
		}
	}
	if best != nil {
		return best, nil
	}
	return nil, err
}

func (r *recordReader) checkUpdate() error {
	if len(r.body) > bgp.MaxMessageLength {
		return fmt.Errorf("the attributes exceed %d bytes", bgp.MaxMessageLength)
	}
	if err := bgp.ParseUpdate(r.body, UpdateEncoding, &r.update); err != nil {
		return err
	}
	return r.update.Malformed
}

// buildUpdate puts the attributes and the prefix in r.body, restoring a complete MP_REACH_NLRI.
func (r *recordReader) buildUpdate(attributes cryptobyte.String, nlri []byte, isIPv6 bool) bool {
	r.body = append(r.body[:0], 0, 0, 0, 0)
	for !attributes.Empty() {
		attribute, readValue := attributes, attributes.ReadUint8LengthPrefixed
		if attribute[0]&flagExtendedLength != 0 {
			readValue = attributes.ReadUint16LengthPrefixed
		}
		var value, nextHop cryptobyte.String
		if !attributes.Skip(2) || !readValue(&value) {
			return false
		}
		if attribute[1] != attributeMPReach {
			r.body = append(r.body, attribute[:len(attribute)-len(attributes)]...)
			continue
		}
		// Some collectors write the complete attribute. It starts with the AFI, whose first octet is zero.
		if len(value) > 0 && value[0] == 0 && !value.Skip(3) || !value.ReadUint8LengthPrefixed(&nextHop) {
			return false
		}
		if isIPv6 {
			r.body = append(r.body, flagOptional, attributeMPReach, byte(5+len(nextHop)+len(nlri)), 0, 2, 1, byte(len(nextHop)))
			r.body = append(append(append(r.body, nextHop...), 0), nlri...)
		}
	}
	binary.BigEndian.PutUint16(r.body[2:], uint16(len(r.body)-4))
	if !isIPv6 {
		r.body = append(r.body, nlri...)
	}
	return true
}

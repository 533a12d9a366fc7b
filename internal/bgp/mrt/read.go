package mrt

import (
	"bufio"
	"compress/bzip2"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// MaxRecordSize limits one record of a dump.
const MaxRecordSize = 4 << 20

var errTruncatedFile = errors.New("the file is truncated")

// ReadFile is ReadDump for the file at path, which it decompresses if the name ends in .gz or .bz2.
func ReadFile(path string, localASN uint32) (*Dump, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var source io.Reader = file
	switch strings.ToLower(filepath.Ext(path)) {
	case ".bz2":
		source = bzip2.NewReader(file)
	case ".gz":
		source, err = gzip.NewReader(file)
		if err != nil {
			return nil, convertReadError(err)
		}
	}
	return ReadDump(source, localASN)
}

func convertReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errTruncatedFile
	}
	return err
}

// ReadDump reads a whole table dump: TABLE_DUMP, TABLE_DUMP_V2 with or without ADD-PATH (RFC 8050),
// or BGP4MP_ENTRY. It refuses broken framing, and a dump that has records but no usable entry.
// An entry whose AS path contains localASN is unusable.
func ReadDump(source io.Reader, localASN uint32) (*Dump, error) {
	return readLimitedDump(source, localASN, MaxDumpSize)
}

func readLimitedDump(source io.Reader, localASN uint32, maxSize int) (*Dump, error) {
	reader := recordReader{source: bufio.NewReaderSize(source, 64<<10), selector: routeSelector{localASN: localASN}}
	reader.selector.dump.SkippedCounts = map[string]int{}
	var header [headerSize]byte
	for recordNumber := 1; reader.selector.getSize() <= maxSize; recordNumber++ {
		_, err := io.ReadFull(reader.source, header[:])
		if errors.Is(err, io.EOF) {
			return reader.selector.finishDump(recordNumber - 1)
		}
		if err == nil {
			err = reader.readRecord(header)
		}
		if err != nil {
			return nil, fmt.Errorf("MRT record %d: %w", recordNumber, convertReadError(err))
		}
	}
	return nil, fmt.Errorf("the selected routes of the MRT dump exceed the limit of %d bytes", maxSize)
}

type recordReader struct {
	source   *bufio.Reader
	record   []byte
	selector routeSelector
}

func (r *recordReader) readRecord(header [headerSize]byte) error {
	kind, size := parseHeader(header[:])
	if err := kind.checkTableRecord(); err != nil {
		return err
	}
	if size > MaxRecordSize {
		return fmt.Errorf("length %d exceeds the limit of %d bytes", size, MaxRecordSize)
	}
	r.record = slices.Grow(r.record[:0], size)[:size]
	if _, err := io.ReadFull(r.source, r.record); err != nil {
		return err
	}
	if !parseRecord(kind, r.record, r.selector.addEntry) {
		return errors.New("the record is truncated: its fields exceed its length")
	}
	return nil
}

func parseHeader(header []byte) (kind recordKind, size int) {
	return recordKind{binary.BigEndian.Uint16(header[4:]), binary.BigEndian.Uint16(header[6:])}, int(binary.BigEndian.Uint32(header[8:]))
}

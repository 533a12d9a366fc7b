package rrdp

import (
	"bufio"
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"pathseal.example/pathseal/internal/rpki/publication"
)

// A compact delta is the session ID after its 16-bit length, the 64-bit serial, the 32-bit number of blocks, and each block
// after its 32-bit length. A block has the changes of one serial:
//
//   - their 16-bit count, and for each the 16-bit length of what its URI shares with the previous one, the rest of the URI
//     after its 16-bit length, and the 32-bit length of the new object, which is 0 for a withdrawal;
//   - the SHA-256 hash of the dictionary, which is each old object after its 32-bit length;
//   - the new objects as one DEFLATE stream with that dictionary.
//
// A manifest or CRL mostly repeats its predecessor, and a certificate the one in the manifest.

// CompactContentType is that of a response with a CompactDelta.
const CompactContentType = "application/x-pathseal-delta"

// maxBlockBytes bounds a block, and its URIs and new objects. A larger delta is sent as XML.
const maxBlockBytes = 1 << 20

// deflateWindowBytes is the part of a dictionary that DEFLATE uses.
const deflateWindowBytes = 32 << 10

var errMalformedBlock = errors.New("a block of the compact delta is malformed")

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.DefaultCompression) // The level is valid.
	return compressor
}}

var compactWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

func appendOldObject(dictionary, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dictionary, uint32(len(content))), content...)
}

// encodeBlock returns the block of changes with its length, or nil if that would exceed a limit. before has the old objects.
func encodeBlock(changes []publication.Change, before map[string][]byte) []byte {
	byteCount := 0
	for _, change := range changes {
		byteCount += len(change.URI) + len(change.Content) + len(before[change.URI])
	}
	if byteCount > maxBlockBytes/2 || len(changes) >= 1<<12 {
		return nil
	}
	header := binary.BigEndian.AppendUint16(make([]byte, 4), uint16(len(changes)))
	var dictionary []byte
	var previousURI string
	for _, change := range changes {
		sharedLength := 0
		for sharedLength < min(len(previousURI), len(change.URI)) && previousURI[sharedLength] == change.URI[sharedLength] {
			sharedLength++
		}
		header = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(header, uint16(sharedLength)), uint16(len(change.URI)-sharedLength))
		header = binary.BigEndian.AppendUint32(append(header, change.URI[sharedLength:]...), uint32(len(change.Content)))
		dictionary, previousURI = appendOldObject(dictionary, before[change.URI]), change.URI
	}
	hash := sha256.Sum256(dictionary)
	// A Writer cannot be reset to another dictionary, so it compresses this one, and that output is dropped. No write to a buffer fails.
	var compressed bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&compressed)
	_, _ = compressor.Write(dictionary[max(len(dictionary)-deflateWindowBytes, 0):])
	_ = compressor.Flush()
	compressed.Reset()
	for _, change := range changes {
		_, _ = compressor.Write(change.Content)
	}
	_ = compressor.Close()
	block := slices.Concat(header, hash[:], compressed.Bytes())
	binary.BigEndian.PutUint32(block, uint32(len(block)-4))
	return block
}

// CompactDelta is a MergedDelta whose parts each have a block.
type CompactDelta struct{ *MergedDelta }

// ToCompact reports false if a part is too large, or if later parts replace so much that d is shorter in XML.
func (d *MergedDelta) ToCompact() (CompactDelta, bool) {
	compactBytes, xmlBytes := 0, 0
	for _, part := range d.Parts {
		if part.block == nil {
			return CompactDelta{}, false
		}
		compactBytes += len(part.block)
	}
	// Each URI counts once. The latest parts normally reach the sum.
	counted := map[string]bool{}
	for _, part := range slices.Backward(d.Parts) {
		for index := 0; index < len(part.changes) && xmlBytes < compactBytes; index++ {
			if change := &part.changes[index]; !counted[change.URI] {
				counted[change.URI] = true
				xmlBytes += len(change.URI) + len(change.OldHash) + len(change.Content)*4/3
			}
		}
	}
	return CompactDelta{d}, compactBytes <= max(xmlBytes, 4<<10)
}

// Encode streams the delta.
func (d CompactDelta) Encode(destination io.Writer) error {
	writer := compactWriters.Get().(*bufio.Writer) // It retains its first error until Flush.
	defer compactWriters.Put(writer)
	writer.Reset(destination)
	defer writer.Reset(nil)
	header := append(binary.BigEndian.AppendUint16(writer.AvailableBuffer(), uint16(len(d.SessionID))), d.SessionID...)
	_, _ = writer.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(header, d.Serial), uint32(len(d.Parts))))
	for _, part := range d.Parts {
		_, _ = writer.Write(part.block)
	}
	return writer.Flush()
}

// compactDecoder applies blocks to a mirror without modifying it.
type compactDecoder struct {
	mirror map[string][]byte
	// changed has the latest content of each URI of the blocks, which is nil after a withdrawal.
	changed      map[string][]byte
	byteCount    int
	dictionary   []byte
	decompressor io.ReadCloser
}

// decodeCompactDelta returns the delta of source, or errDeltaMismatch if that was built for other objects than those of mirror.
func decodeCompactDelta(source io.Reader, mirror map[string][]byte) (*Document, error) {
	input := bufio.NewReaderSize(source, 16<<10)
	var buffer []byte
	var err error
	readBytes := func(length int) []byte { // It returns zeros after an error.
		if buffer = slices.Grow(buffer[:0], length)[:length]; err == nil {
			_, err = io.ReadFull(input, buffer)
		}
		if err != nil {
			clear(buffer)
		}
		return buffer
	}
	document := &Document{SessionID: string(readBytes(int(binary.BigEndian.Uint16(readBytes(2)))))}
	document.Serial = binary.BigEndian.Uint64(readBytes(8))
	decoder := compactDecoder{mirror: mirror, changed: map[string][]byte{}}
	for blockCount := binary.BigEndian.Uint32(readBytes(4)); blockCount > 0 && err == nil; blockCount-- {
		if length := binary.BigEndian.Uint32(readBytes(4)); length > maxBlockBytes {
			err = errMalformedBlock
		} else if block := readBytes(int(length)); err == nil {
			err = decoder.applyBlock(block)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode compact delta: %w", err)
	}
	before := make(map[string][]byte, len(decoder.changed))
	for uri, content := range decoder.changed {
		if old, exists := mirror[uri]; exists {
			before[uri] = old
		} else if content == nil {
			delete(decoder.changed, uri)
		}
	}
	document.Changes = publication.DiffObjects(before, decoder.changed)
	return document, nil
}

func (d *compactDecoder) applyBlock(block cryptobyte.String) error {
	var count uint16
	if !block.ReadUint16(&count) {
		return errMalformedBlock
	}
	d.dictionary = d.dictionary[:0]
	var contents [][]byte
	var uris []string
	uri, byteCount := "", 0
	for range count {
		var sharedLength uint16
		var suffix cryptobyte.String
		var length uint32
		if !block.ReadUint16(&sharedLength) || !block.ReadUint16LengthPrefixed(&suffix) || !block.ReadUint32(&length) ||
			int(sharedLength) > len(uri) || length > maxBlockBytes {
			return errMalformedBlock
		}
		uri = uri[:sharedLength] + string(suffix)
		old, isChanged := d.changed[uri]
		if !isChanged {
			old = d.mirror[uri]
		}
		if byteCount += len(uri) + int(length); byteCount > maxBlockBytes {
			return errMalformedBlock
		} else if len(d.dictionary)+len(old) > maxBlockBytes {
			return errDeltaMismatch
		}
		var content []byte
		if length > 0 {
			content = make([]byte, length)
		}
		d.dictionary, uris, contents = appendOldObject(d.dictionary, old), append(uris, uri), append(contents, content)
	}
	var hash [sha256.Size]byte
	if d.byteCount += len(block) + byteCount + len(d.dictionary); d.byteCount > MaxDocumentBytes || len(d.changed) > MaxElementCount {
		return fmt.Errorf("it exceeds the limit of %d bytes or %d objects", MaxDocumentBytes, MaxElementCount)
	} else if !block.CopyBytes(hash[:]) {
		return errMalformedBlock
	} else if hash != sha256.Sum256(d.dictionary) {
		return errDeltaMismatch
	}
	if d.decompressor == nil {
		d.decompressor = flate.NewReader(bytes.NewReader(nil))
	}
	err := d.decompressor.(flate.Resetter).Reset(bytes.NewReader(block), d.dictionary)
	for index := 0; index < len(uris) && err == nil; index++ {
		_, err = io.ReadFull(d.decompressor, contents[index])
		d.changed[uris[index]] = contents[index]
	}
	return err
}

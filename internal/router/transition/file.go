package transition

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
)

// OpenLog opens a log for appending, and removes a last chunk that a crash left incomplete.
func OpenLog(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	if err := truncateIncompleteChunk(file); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return file, nil
}

func truncateIncompleteChunk(file *os.File) error {
	source := bufio.NewReaderSize(file, 64<<10)
	// A power loss can leave zeros where the first chunk was written.
	if magic, err := source.Peek(len(chunkMagic)); err == nil && string(magic) != chunkMagic && magic[0] != 0 {
		return errors.New("the file is not a transition log")
	}
	reader := NewReader(source)
	for size := int64(0); ; size += int64(chunkHeaderSize + len(reader.chunk)) {
		switch err := reader.readChunk(); {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, errCorruptChunk):
			return file.Truncate(size)
		case err != nil:
			return err
		}
	}
}

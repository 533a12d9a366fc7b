package config

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// OpenText opens a text file for streaming as UTF-8. A byte order mark selects
// UTF-8 or UTF-16 and is removed. Line endings are unchanged: bufio.Scanner and
// the CSV, JSON, PEM and TOML parsers accept CRLF. Errors are InputErrors.
func OpenText(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, NewFileError(path, err)
	}
	return struct {
		io.Reader
		io.Closer
	}{transform.NewReader(file, unicode.BOMOverride(transform.Nop)), file}, nil
}

// ReadText reads a file through OpenText and refuses one above maxBytes.
func ReadText(path string, maxBytes int64) ([]byte, error) {
	reader, err := OpenText(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	text, err := io.ReadAll(io.LimitReader(reader, maxBytes+1))
	if err != nil {
		return nil, NewFileError(path, err)
	}
	if int64(len(text)) > maxBytes {
		return nil, NewFileError(path, fmt.Errorf("file exceeds the limit of %d bytes", maxBytes))
	}
	return text, nil
}

// ScanFields calls visit with the whitespace-separated fields of each line of a
// text file. It skips empty lines and "#" comments, refuses a line above 64 KiB,
// and adds the file and line to visit's error.
func ScanFields(path string, visit func(fields []string) error) error {
	reader, err := OpenText(path)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	scanner, line := bufio.NewScanner(reader), 1
	for ; scanner.Scan(); line++ {
		text, _, _ := strings.Cut(scanner.Text(), "#")
		if fields := strings.Fields(text); len(fields) > 0 {
			if err := visit(fields); err != nil {
				return &InputError{File: path, Line: line, Err: err}
			}
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return &InputError{File: path, Line: line, Err: fmt.Errorf("line exceeds the limit of %d bytes", bufio.MaxScanTokenSize)}
	} else if err != nil {
		return NewFileError(path, err)
	}
	return nil
}

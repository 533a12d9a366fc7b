package config

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits of a file that ScanLines reads.
const (
	MaxLineBytes = 64 << 10
	maxLineCount = 16 << 20
)

// OpenText opens a text file for streaming as UTF-8. A byte order mark selects
// UTF-8 or UTF-16 and is removed. Line endings are unchanged, so a list must be
// read with ScanLines or ScanFields. Errors are InputErrors.
func OpenText(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, NewFileError(path, err)
	}
	return struct {
		io.Reader
		io.Closer
	}{DecodeText(file), file}, nil
}

// DecodeText is OpenText for a stream, such as standard input.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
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

// ErrBlankList is the cause with which ScanFields refuses a file that is blank, as a failed generator leaves it.
var ErrBlankList = errors.New("the file is blank; a list that is meant to have no entries needs a # comment")

// ScanFields calls visit with the whitespace-separated fields of each line of a
// text file, as ScanLines does. It skips empty lines and "#" comments.
func ScanFields(path string, visit func(fields []string) error) error {
	isBlank := true
	err := ScanLines(path, func(_ int, line string) error {
		isBlank = isBlank && strings.TrimSpace(line) == ""
		text, _, _ := strings.Cut(line, "#")
		if fields := strings.Fields(text); len(fields) > 0 {
			return visit(fields)
		}
		return nil
	})
	if err == nil && isBlank {
		return NewFileError(path, ErrBlankList)
	}
	return err
}

// ScanLines calls visit with each line of a text file, which may end in LF, CRLF
// or CR. It adds the file and line to visit's error.
func ScanLines(path string, visit func(lineNumber int, line string) error) error {
	reader, err := OpenText(path)
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	scanner := bufio.NewScanner(reader)
	lineNumber := 1
	scanner.Buffer(nil, MaxLineBytes)
	scanner.Split(splitLine)
	for ; scanner.Scan(); lineNumber++ {
		switch {
		case lineNumber > maxLineCount:
			err = fmt.Errorf("the file exceeds the limit of %d lines", maxLineCount)
		case bytes.IndexByte(scanner.Bytes(), 0) >= 0:
			err = errors.New("the line contains a NUL byte: expected uncompressed UTF-8 text")
		default:
			err = visit(lineNumber, scanner.Text())
		}
		if err != nil {
			return &InputError{File: path, Line: lineNumber, Err: err}
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return &InputError{File: path, Line: lineNumber, Err: fmt.Errorf("the line exceeds the limit of %d bytes", MaxLineBytes)}
	} else if err != nil {
		return NewFileError(path, err)
	}
	return nil
}

// splitLine is bufio.ScanLines that also ends a line at a lone carriage return.
func splitLine(data []byte, atEOF bool) (int, []byte, error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, atEOF)
}

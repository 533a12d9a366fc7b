package policy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"pathseal.example/pathseal/internal/node/config"
)

const maxJSONListBytes = 256 << 20

var errJSONFormat = errors.New("expected the output of bgpq4 -j, which is one object with one array")

// jsonEntry has raw lengths, so that null does not count as absent.
type jsonEntry struct {
	Prefix       string          `json:"prefix"`
	Exact        *bool           `json:"exact"`
	GreaterEqual json.RawMessage `json:"greater-equal"`
	LessEqual    json.RawMessage `json:"less-equal"`
}

func appendJSONEntries(entries []prefixEntry, path string) ([]prefixEntry, error) {
	text, err := config.ReadText(path, maxJSONListBytes)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	entries, err = decodeJSONList(entries, decoder)
	if err != nil {
		return nil, &config.InputError{File: path, Line: 1 + bytes.Count(text[:decoder.InputOffset()], []byte("\n")), Err: err}
	}
	return entries, nil
}

func decodeJSONList(entries []prefixEntry, decoder *json.Decoder) ([]prefixEntry, error) {
	// A token is nil after a syntax error.
	objectStart, _ := decoder.Token()
	_, nameErr := decoder.Token()
	arrayStart, _ := decoder.Token()
	if objectStart != json.Delim('{') || nameErr != nil || arrayStart != json.Delim('[') {
		return nil, errJSONFormat
	}
	for decoder.More() {
		var item jsonEntry
		if err := decoder.Decode(&item); err != nil {
			return nil, fmt.Errorf("%w: %w", errJSONFormat, err)
		}
		entry, err := item.parseEntry()
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
		if len(entries) > maxPrefixListEntries {
			return nil, errListTooLarge
		}
	}
	arrayEnd, _ := decoder.Token()
	objectEnd, _ := decoder.Token()
	_, endErr := decoder.Token()
	if arrayEnd != json.Delim(']') || objectEnd != json.Delim('}') || !errors.Is(endErr, io.EOF) {
		return nil, errJSONFormat
	}
	return entries, nil
}

func (e *jsonEntry) parseEntry() (prefixEntry, error) {
	fields := []string{e.Prefix}
	if e.GreaterEqual != nil {
		fields = append(fields, "ge", string(e.GreaterEqual))
	}
	if e.LessEqual != nil {
		fields = append(fields, "le", string(e.LessEqual))
	}
	if e.Exact != nil && *e.Exact != (len(fields) == 1) {
		return prefixEntry{}, fmt.Errorf("exact contradicts greater-equal and less-equal for %.80q", e.Prefix)
	}
	return parsePrefixFields(fields)
}

package policy

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
)

const (
	maxPrefixListEntries = 4_000_000
	maxJSONListBytes     = 256 << 20
)

var (
	// errNoList is the result of a generator that failed. Reading it as an empty list would reject every route of a peer.
	errNoList       = errors.New("the file holds no prefix list; bgpq4 writes a statement even for an empty list")
	errListTooLarge = fmt.Errorf("the list exceeds the limit of %d entries", maxPrefixListEntries)
)

// appendFileEntries reads the output of "bgpq4 -j" from a file named *.json, and otherwise lines
// that are entries or statements of bgpq4's default format.
func appendFileEntries(entries []prefixEntry, path string) ([]prefixEntry, error) {
	if strings.EqualFold(filepath.Ext(path), ".json") {
		return appendJSONEntries(entries, path)
	}
	hasStatement := false
	err := config.ScanFields(path, func(fields []string) error {
		if strings.HasPrefix(fields[0], "!") {
			return nil
		}
		hasStatement = true
		if fields = trimStatement(fields); fields == nil {
			return nil
		}
		entry, err := parsePrefixFields(fields)
		if err != nil {
			return fmt.Errorf("%w; the supported formats are one entry per line, bgpq4's default, and bgpq4 -j in a *.json file", err)
		}
		if entries = append(entries, entry); len(entries) > maxPrefixListEntries {
			return errListTooLarge
		}
		return nil
	})
	if err == nil && !hasStatement {
		err = config.NewFileError(path, errNoList)
	}
	return entries, err
}

// trimStatement returns the entry of "ip prefix-list NAME [seq N] permit ENTRY", nil for the
// statements with which bgpq4 starts a list and writes an empty one, and any other line unchanged.
func trimStatement(fields []string) []string {
	if len(fields) == 4 && fields[0] == "no" && fields[2] == "prefix-list" {
		return nil
	}
	if len(fields) < 5 || fields[1] != "prefix-list" {
		return fields
	}
	rest := fields[3:]
	if rest[0] == "seq" && len(rest) > 3 {
		rest = rest[2:]
	}
	switch {
	case rest[0] == "permit":
		return rest[1:]
	case rest[0] == "deny" && len(rest) == 2 && strings.HasSuffix(rest[1], "/0"):
		return nil
	}
	return fields
}

func appendJSONEntries(entries []prefixEntry, path string) ([]prefixEntry, error) {
	text, err := config.ReadText(path, maxJSONListBytes)
	if err != nil {
		return nil, err
	}
	var lists map[string][]struct {
		Prefix       string      `json:"prefix"`
		GreaterEqual json.Number `json:"greater-equal"`
		LessEqual    json.Number `json:"less-equal"`
	}
	if err := json.Unmarshal(text, &lists); err != nil {
		return nil, config.NewFileError(path, fmt.Errorf("expected the output of bgpq4 -j: %w", err))
	}
	if len(lists) != 1 {
		return nil, config.NewFileError(path, fmt.Errorf("the file holds %d prefix lists: expected 1", len(lists)))
	}
	for _, list := range lists {
		if len(entries)+len(list) > maxPrefixListEntries {
			return nil, config.NewFileError(path, errListTooLarge)
		}
		for index, item := range list {
			fields := []string{item.Prefix}
			if item.GreaterEqual != "" {
				fields = append(fields, "ge", item.GreaterEqual.String())
			}
			if item.LessEqual != "" {
				fields = append(fields, "le", item.LessEqual.String())
			}
			entry, err := parsePrefixFields(fields)
			if err != nil {
				return nil, config.NewFileError(path, fmt.Errorf("entry %d: %w", index+1, err))
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

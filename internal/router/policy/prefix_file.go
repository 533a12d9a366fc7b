package policy

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
)

const maxPrefixListEntries = 4_000_000

var (
	// errNoList is the result of a generator that failed. Reading it as an empty list would reject every route of a peer.
	errNoList       = errors.New("the file holds no prefix list; bgpq4 writes a statement even for an empty list")
	errListTooLarge = fmt.Errorf("the list exceeds the limit of %d entries", maxPrefixListEntries)
)

// listName identifies a list within a file by its protocol keyword, "ip" or "ipv6", and its name.
type listName struct{ protocol, name string }

// listState is what the statements of one list have said so far.
type listState struct{ hasEntries, permitsDefault, deniesDefault bool }

// listReader reads lines that are entries, or statements of bgpq4's default format. The result is their union.
type listReader struct {
	entries  []prefixEntry
	lists    map[listName]listState
	hasEntry bool
}

// appendFileEntries reads the output of "bgpq4 -j" from a file named *.json, and any other file with a listReader.
func appendFileEntries(entries []prefixEntry, path string) ([]prefixEntry, error) {
	if strings.EqualFold(filepath.Ext(path), ".json") {
		return appendJSONEntries(entries, path)
	}
	reader := listReader{entries: entries, lists: map[listName]listState{}}
	err := config.ScanFields(path, reader.readLine)
	if err != nil && !errors.Is(err, config.ErrBlankList) {
		return nil, err
	}
	if !reader.hasEntry {
		return nil, config.NewFileError(path, errNoList)
	}
	return reader.entries, nil
}

func (r *listReader) readLine(fields []string) error {
	switch {
	case strings.HasPrefix(fields[0], "!"):
		return nil
	case len(fields) == 4 && fields[0] == "no" && fields[2] == "prefix-list":
		if r.lists[listName{fields[1], fields[3]}].hasEntries {
			return fmt.Errorf("the statement deletes the earlier entries of list %.80q: give each list its own name or file", fields[3])
		}
		return nil
	case len(fields) >= 5 && (fields[0] == "ip" || fields[0] == "ipv6") && fields[1] == "prefix-list":
		return r.readStatement(listName{fields[0], fields[2]}, fields[3:])
	}
	entry, err := parsePrefixFields(fields)
	if err != nil {
		return fmt.Errorf("%w; the supported formats are one entry per line, bgpq4's default, and bgpq4 -j in a *.json file", err)
	}
	return r.addEntry(entry)
}

func (r *listReader) addEntry(entry prefixEntry) error {
	r.hasEntry = true
	r.entries = append(r.entries, entry)
	if len(r.entries) > maxPrefixListEntries {
		return errListTooLarge
	}
	return nil
}

// readStatement reads "[seq N] permit ENTRY". The only deny that it accepts is one without effect:
// that of the default route, with which bgpq4 writes an empty list.
func (r *listReader) readStatement(name listName, fields []string) error {
	if fields[0] == "seq" && len(fields) > 3 {
		fields = fields[2:]
	}
	isDeny := fields[0] == "deny"
	if !isDeny && fields[0] != "permit" {
		return fmt.Errorf("action %.20q is invalid: expected permit", fields[0])
	}
	entry, err := parsePrefixFields(fields[1:])
	if err != nil {
		return err
	}
	list := r.lists[name]
	list.hasEntries = list.hasEntries || !isDeny
	list.permitsDefault = list.permitsDefault || !isDeny && entry.minLength == 0
	list.deniesDefault = list.deniesDefault || isDeny
	r.lists[name] = list
	switch {
	case entry.prefix.Addr().Is4() != (name.protocol == "ip"):
		return fmt.Errorf("prefix %s is of the other address family than %q", entry.prefix, name.protocol+" prefix-list")
	case isDeny && entry.maxLength > 0:
		return errors.New("a list only permits: put denied entries in import_deny, export_deny or the list of a rule that rejects")
	case list.permitsDefault && list.deniesDefault:
		return errors.New(`the list both denies and permits the default route: remove the deny, and add "ge 1" to the permit`)
	case isDeny:
		r.hasEntry = true
		return nil
	}
	return r.addEntry(entry)
}

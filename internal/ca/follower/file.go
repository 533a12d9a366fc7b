package follower

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"slices"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const fileVersion = 1

// cacheFile holds a fileHeader and then the entries, as JSON lines. It lets a CA that restarts while the
// repository is being recovered append the lost entries. Any prefix of it is valid, so appends are not flushed.
type cacheFile struct {
	path string
	asn  uint32
	// epoch is 0 if the file must be replaced. position is that of its last entry.
	epoch, position uint64
	restartCount    int
}

type fileHeader struct {
	Version int    `json:"version"`
	ASN     uint32 `json:"asn"`
	Epoch   uint64 `json:"epoch"`
	// Kinds is the ledger.Query.Kinds that selected the entries.
	Kinds []ledger.Kind `json:"kinds,omitempty"`
}

// loadCopy returns the entries before the first damaged line. The repository has the others.
func (c *cacheFile) loadCopy(query ledger.Query) publication.LedgerCopy {
	file, err := os.Open(c.path)
	if err != nil {
		return publication.LedgerCopy{Query: query}
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(bufio.NewReader(file))
	var header fileHeader
	if decoder.Decode(&header) != nil || header.Version != fileVersion || header.ASN != c.asn {
		return publication.LedgerCopy{Query: query}
	}
	var entries []ledger.Entry
	for {
		var entry ledger.Entry
		if decoder.Decode(&entry) != nil || entry.Position == 0 {
			break
		}
		entries = append(entries, entry)
	}
	state := new(ledger.State).ApplyEntries(entries...)
	if !slices.Equal(header.Kinds, query.Kinds) {
		header.Epoch = 0 // The first read then starts at position 0, and pushes the entries that the repository lacks.
	}
	// The first saveCopy replaces the file, which removes a damaged line.
	return publication.LedgerCopy{Query: query, Epoch: header.Epoch, Position: state.GetPosition(), State: state, IsUnconfirmed: true}
}

func (c *cacheFile) saveCopy(latest publication.LedgerCopy) (err error) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	isReplaced := c.epoch != latest.Epoch || c.restartCount != latest.RestartCount
	if isReplaced {
		c.position = 0
		err = encoder.Encode(fileHeader{fileVersion, c.asn, latest.Epoch, latest.Query.Kinds})
	}
	entries, position := latest.State.ListEntries(ledger.Query{After: c.position}, math.MaxInt)
	for _, entry := range entries {
		err = errors.Join(err, encoder.Encode(entry))
	}
	switch {
	case err != nil:
	case isReplaced:
		err = durable.WriteFile(c.path, lines.Bytes(), 0o600)
	case len(entries) > 0:
		err = appendToFile(c.path, lines.Bytes())
	}
	c.epoch, c.restartCount = latest.Epoch, latest.RestartCount
	c.position = position
	if err != nil {
		c.epoch = 0
	}
	return err
}

func appendToFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

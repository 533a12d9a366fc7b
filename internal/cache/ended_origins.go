package cache

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/big"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	endedOriginsFileName     = "ended-origins.json"
	endedOriginsFileVersion  = 1
	maxEndedOriginsFileBytes = 16 << 20
)

// endedOriginsFile keeps ledger.Notices.EndedManifests through a restart, since `repo recover` can lose the entries.
type endedOriginsFile struct {
	Version         int                 `json:"version"`
	ManifestNumbers map[uint32]*big.Int `json:"manifest_numbers"`
}

// addEndedManifests requires p.mutex.
func (p *publisher) addEndedManifests(numbers map[uint32]*big.Int) {
	for asn, number := range numbers {
		if known := p.endedManifests[asn]; number != nil && (known == nil || known.Cmp(number) < 0) {
			p.endedManifests[asn] = number
			p.updateOriginRetention()
		}
	}
}

// loadEndedOrigins precedes the first read of the repository. A missing file is no error.
func (p *publisher) loadEndedOrigins(path string) error {
	text, err := config.ReadText(path, maxEndedOriginsFileBytes)
	var file endedOriginsFile
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case file.Version != endedOriginsFileVersion:
		return fmt.Errorf("format version is %d, expected %d", file.Version, endedOriginsFileVersion)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addEndedManifests(file.ManifestNumbers)
	return nil
}

// saveEndedOrigins writes the file after each change, until ctx ends. The next publication repeats a failed write.
func (p *publisher) saveEndedOrigins(ctx context.Context, path string, logger *slog.Logger) {
	var saved map[uint32]*big.Int
	var writer durable.TimeoutWriter
	for {
		isLast := ctx.Err() != nil
		p.mutex.Lock()
		numbers, published := maps.Clone(p.endedManifests), p.published
		p.mutex.Unlock()
		if !maps.Equal(numbers, saved) {
			text, _ := json.Marshal(endedOriginsFile{endedOriginsFileVersion, numbers}) // Integers always encode.
			if err := writer.RunWrite(path, func() error { return durable.WriteFile(path, text, 0o644) }); err != nil {
				logger.Warn("saving the ended origins failed", "error", err)
			} else {
				saved = numbers
			}
		}
		if isLast {
			return
		}
		select {
		case <-ctx.Done():
		case <-published:
		}
	}
}

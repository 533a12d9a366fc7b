package archive

import (
	"bytes"
	"encoding/json"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	trustFormat   = "pathseal archived trust 1"
	trustFileName = "trust"
)

// trustFile holds the union of the TLS revocations and of the trust anchor's key successions that the cache has seen.
type trustFile struct {
	options *Options
	// held has the Hash of the repository's trust material only if it has the same content.
	held api.Trust
	last *api.Trust
	file *durable.AppendFile
}

func loadTrust(options *Options) trustFile {
	file, frames, err := durable.OpenAppendFile(filepath.Join(options.Directory, trustFileName), trustFormat)
	t := trustFile{options: options, file: file}
	if len(frames) > 0 {
		err = json.Unmarshal(frames[0], &t.held)
	}
	if err != nil {
		options.Logger.Warn("the archived trust material is incomplete", "error", err)
	}
	return t
}

func (t *trustFile) hasContent() bool { return len(t.held.TLSUpdate)+len(t.held.Successions) > 0 }

func (t *trustFile) addTrust(read *api.Trust) {
	if read == t.last || read.Hash == t.held.Hash {
		return
	}
	t.last = read
	next := api.Trust{Hash: read.Hash, Successions: read.Successions, TLSUpdate: read.TLSUpdate}
	if merged, err := t.options.MergeTLSUpdates(read.TLSUpdate, t.held.TLSUpdate); err == nil && !bytes.Equal(merged, read.TLSUpdate) {
		next.Hash, next.TLSUpdate = "", merged
	}
	if len(t.held.Successions) > len(read.Successions) {
		next.Hash, next.Successions = "", t.held.Successions
	}
	t.held = next
	content, _ := json.Marshal(next) // It has only strings and bytes.
	t.file.ReplaceFrames(content)
}

func (t *trustFile) saveFile() error { return t.file.Flush() }

package logclient

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	outboxVersion   = 1
	outboxExtension = ".queued"
)

// outboxFile holds events that were decided without a repository.
type outboxFile struct {
	Version int `json:"version"`
	// Nonce distinguishes equal requests, because the file's hash identifies its commit.
	Nonce string `json:"nonce"`
	// Base, BaseHash and BaseOrigin identify the head of the copy at the decision. A recovery can reuse its revision.
	Base       uint64         `json:"base"`
	BaseHash   authority.Hash `json:"base_hash,omitzero"`
	BaseOrigin authority.Hash `json:"base_origin,omitzero"`
	// Predecessors are the hashes of the files that the outbox had then. Their commits are no conflict.
	Predecessors []authority.Hash  `json:"predecessors,omitempty"`
	Events       []authority.Event `json:"events"`
}

func (l *Log[State]) getOutboxPrefix() string {
	return strings.TrimSuffix(formatFileName(l.options.ID), ".log") + "-"
}

// listOutbox returns the names of the queued files, the oldest first.
func (l *Log[State]) listOutbox() (names []string, err error) {
	if l.options.Directory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(l.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), l.getOutboxPrefix()) && strings.HasSuffix(entry.Name(), outboxExtension) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Enqueue stores events in the outbox, from which the next Synchronize of any process on this directory commits them.
// An event is skipped if another commit changes its subject first.
func (l *Log[State]) Enqueue(events ...authority.Event) error {
	if l.options.Directory == "" {
		return errors.New("a log without a directory has no outbox")
	}
	var predecessors []authority.Hash
	err := l.visitOutbox(func(_ string, hash authority.Hash, _ *outboxFile) error {
		predecessors = append(predecessors, hash)
		return nil
	})
	if err != nil {
		return err
	}
	head := l.copy.getShownHead() // It follows the commit of each file that was removed before the visit.
	content, err := json.Marshal(outboxFile{outboxVersion, rand.Text(), head.Revision, head.Hash, head.GetOrigin(), predecessors, events})
	if err != nil {
		return err
	}
	for {
		names, err := l.listOutbox()
		if err != nil {
			return err
		}
		var number uint64
		if len(names) > 0 {
			number, _ = strconv.ParseUint(strings.TrimSuffix(names[len(names)-1][len(l.getOutboxPrefix()):], outboxExtension), 10, 64)
		}
		name := fmt.Sprintf("%s%012d%s", l.getOutboxPrefix(), number+1, outboxExtension)
		err = durable.CreateFile(filepath.Join(l.options.Directory, name), content, 0o600)
		if !errors.Is(err, fs.ErrExist) || slices.Contains(names, name) {
			return errors.Join(err, durable.ApplyDirectoryOwner(l.options.Directory))
		}
	}
}

// ListQueued returns the events of the outbox, in order.
func (l *Log[State]) ListQueued() (events []authority.Event, err error) {
	err = l.visitOutbox(func(_ string, _ authority.Hash, queued *outboxFile) error {
		events = append(events, queued.Events...)
		return nil
	})
	return events, err
}

func (l *Log[State]) visitOutbox(visit func(path string, hash authority.Hash, queued *outboxFile) error) error {
	names, err := l.listOutbox()
	for _, name := range names {
		path := filepath.Join(l.options.Directory, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Another process has committed it.
		}
		var queued outboxFile
		if err == nil {
			err = json.Unmarshal(content, &queued)
		}
		if err == nil && queued.Version != outboxVersion {
			err = fmt.Errorf("version is %d, expected %d", queued.Version, outboxVersion)
		}
		if err == nil {
			err = visit(path, sha256.Sum256(content), &queued)
		}
		if err != nil {
			return fmt.Errorf("queued request %s: %w", path, err)
		}
	}
	return err
}

func (l *Log[State]) drainOutbox(ctx context.Context) error {
	return l.visitOutbox(func(path string, hash authority.Hash, queued *outboxFile) error {
		_, err := l.commitSnapshot(ctx, func(base *snapshot[State]) (Change[State], error) {
			if base.chain.HasOrigin(hash) {
				return Change[State]{}, nil
			}
			revision, err := base.chain.FindBase(queued.Base, queued.BaseHash, queued.BaseOrigin)
			if err != nil {
				return Change[State]{}, err
			}
			change, err := l.rebaseEvents(base, revision, queued.Events, queued.Predecessors...)
			change.replayOf, change.replayBase = hash, base.view.Revision+1
			return change, err
		})
		if err == nil {
			err = os.Remove(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

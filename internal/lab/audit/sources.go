package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/audit/judge"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	// flushDelay lets daemons write the records that they have already timestamped.
	flushDelay = 300 * time.Millisecond
	// replicaTimeout replaces the lab's cycle as the scale of the RRDP client's timeouts.
	replicaTimeout = time.Minute
	readBufferSize = 256 << 10
)

// readRecords passes each record of source to consume, up to the time until if that is set.
// It ignores a last chunk that is still being written.
func readRecords(source io.Reader, until time.Time, consume func(*transition.Record)) error {
	for reader := transition.NewReader(bufio.NewReaderSize(source, readBufferSize)); ; {
		record, err := reader.Next()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err != nil || !until.IsZero() && record.Time.After(until) {
			return err
		}
		consume(record)
	}
}

func readTransitionLog(path string, until time.Time, consume func(*transition.Record)) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("%w; a router creates its transition log during 'pathseal lab up'", err)
	}
	if err := errors.Join(readRecords(file, until, consume), file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// appendKeyEvents appends the complete lines of a CA's event log.
func appendKeyEvents(events []api.KeyEvent, path string) ([]api.KeyEvent, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lineNumber := 0
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		lineNumber++
		var event api.KeyEvent
		err := json.Unmarshal(line, &event)
		if err == nil && event.Version != api.KeyEventVersion {
			err = fmt.Errorf("format version %d is not supported: expected %d", event.Version, api.KeyEventVersion)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		events = append(events, event)
	}
	return events, nil
}

// readReplicas mirrors each replica that no fault separates from a quorum.
func readReplicas(ctx context.Context, m *inventory.Inventory, history *judge.History) ([]*judge.ReplicaContent, error) {
	credentials, err := m.LoadOperatorCredentials(identity.FederationASN)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	replicas := slices.DeleteFunc(m.ListNodes(identity.RoleRepo), func(replica *inventory.Node) bool { return !history.ReachedQuorum(replica.ID, now, now) })
	return mapConcurrently(ctx, replicas, len(replicas), func(ctx context.Context, replica *inventory.Node) (*judge.ReplicaContent, error) {
		client := rrdp.NewClient(credentials, []string{replica.APIAddress}, replicaTimeout)
		defer client.Close()
		start := time.Now()
		update, err := client.Sync(ctx)
		content := &judge.ReplicaContent{NodeID: replica.ID, Period: judge.Interval{Start: start, End: time.Now()}, Err: err}
		if err == nil {
			content.Position, content.Objects = update.Attestation.Position, client.GetObjects()
		}
		return content, nil
	})
}

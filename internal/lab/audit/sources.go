package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	// flushDelay lets daemons write the records that they have already timestamped.
	flushDelay = 300 * time.Millisecond
	// replicaTimeout replaces the lab's cycle as the scale of the RRDP client's timeouts.
	replicaTimeout = time.Minute
	statusTimeout  = 2 * time.Second
	readBufferSize = 256 << 10
)

// readRecords passes each record of source to consume, up to the time until if that is set.
// It ignores a last chunk that is still being written.
func readRecords(source io.Reader, until time.Time, consume func(*transition.Record)) error {
	for reader := transition.NewReader(bufio.NewReaderSize(source, readBufferSize)); ; {
		record, err := reader.Next()
		if err != nil && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			return nil
		}
		if err != nil || !until.IsZero() && record.Time.After(until) {
			return err
		}
		consume(record)
	}
}

// ReadTransitionLog passes each record of the log at path to consume, up to the time until if that is set.
func ReadTransitionLog(path string, until time.Time, consume func(*transition.Record)) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("%w; a router creates its transition log during 'pathseal lab up'", err)
	}
	source, err := transition.NewLogSource(file)
	if err == nil {
		err = readRecords(source, until, consume)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// fetchStatuses returns what those of nodes that answer in time show their operators.
func fetchStatuses(ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node) ([]inventory.StatusRecord, error) {
	fetchStatus := func(ctx context.Context, node *inventory.Node) ([]inventory.StatusRecord, error) {
		if !node.HasAuditedStatus() {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		status, err := m.FetchStatus(ctx, node)
		if err != nil {
			return nil, nil //nolint:nilerr // The table dump reports a router that should have answered.
		}
		return []inventory.StatusRecord{status}, nil
	}
	statuses, err := mapConcurrently(ctx, nodes, len(nodes), fetchStatus)
	return slices.Concat(statuses...), err
}

// readReplicas mirrors each replica that no fault separates from a quorum.
func readReplicas(ctx context.Context, m *inventory.Inventory, history *checker.History) ([]*checker.ReplicaContent, error) {
	credentials, err := m.LoadOperatorCredentials(identity.FederationASN)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	replicas := slices.DeleteFunc(m.ListNodes(identity.RoleRepo), func(replica *inventory.Node) bool {
		return !history.ReachedQuorum(replica.ID, now, now)
	})
	return mapConcurrently(ctx, replicas, len(replicas), func(ctx context.Context, replica *inventory.Node) (*checker.ReplicaContent, error) {
		client := rrdp.NewClient(credentials, []string{replica.APIAddress}, replicaTimeout)
		defer client.Close()
		start := time.Now()
		update, err := client.Sync(ctx)
		content := &checker.ReplicaContent{NodeID: replica.ID, Period: checker.Interval{Start: start, End: time.Now()}, Err: err}
		if err == nil {
			content.Position = update.Attestation.Position
			content.Objects = client.GetObjects()
		}
		return content, nil
	})
}

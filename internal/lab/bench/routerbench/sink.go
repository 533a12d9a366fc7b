package routerbench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/bgp"
)

const (
	sinkChunkBytes   = 1 << 20
	progressInterval = 500 * time.Millisecond
	// stallTimeout bounds the wait for a session and for the next route.
	stallTimeout = 2 * time.Minute
)

// sink stores the router's UPDATEs, so that they can be checked after the measurement.
type sink struct {
	workload   *workload
	update     bgp.Update
	chunks     [][]byte
	routeCount atomic.Int64
	complete   chan struct{}
}

func (s *sink) storeUpdate(body []byte) error {
	if err := bgp.ParseUpdate(body, encoding, &s.update); err != nil {
		return err
	}
	if len(s.update.Withdrawn) > 0 {
		return fmt.Errorf("the sink received a withdrawal or a malformed UPDATE for %s", s.update.Withdrawn[0])
	}
	announcedCount, expectedCount := int64(len(s.update.Announced[bgp.IPv4])), int64(len(s.workload.routes))
	if announcedCount == 0 {
		return nil
	}
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) > sinkChunkBytes-bgp.MaxMessageLength {
		s.chunks = append(s.chunks, make([]byte, 0, sinkChunkBytes))
	}
	chunk := &s.chunks[len(s.chunks)-1]
	*chunk = bgp.AppendMessage(*chunk, bgp.TypeUpdate, body)
	if routeCount := s.routeCount.Add(announcedCount); routeCount > expectedCount {
		return fmt.Errorf("the sink received %d routes, expected %d", routeCount, expectedCount)
	} else if routeCount == expectedCount {
		close(s.complete)
	}
	return nil
}

func (s *sink) waitForRoutes(ctx context.Context) error {
	reportedCount := 0
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		select {
		case <-s.complete:
			s.workload.step.Add(len(s.workload.routes) - reportedCount)
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(progressInterval):
		}
		if count := int(s.routeCount.Load()); count > reportedCount {
			s.workload.step.Add(count - reportedCount)
			reportedCount, progressTime = count, time.Now()
		}
	}
	return fmt.Errorf("the sink received %d of %d routes and then none for %s", reportedCount, len(s.workload.routes), stallTimeout)
}

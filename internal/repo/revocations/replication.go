package revocations

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
)

// retriesPerTimeout gives the longest delay before a failed request to a peer is repeated.
const retriesPerTimeout = 10

// Run saves the records and reads those of every peer, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	for index := range s.options.ListPeers() {
		tasks.Go(func() { s.followPeer(ctx, index) })
	}
	s.file.Run(ctx, s.options.ReportWrite)
	tasks.Wait()
	return nil
}

// followPeer completes what replicateRecords leaves: a peer that was down, a request that failed, and a lost disk.
func (s *Server) followPeer(ctx context.Context, index int) {
	reader := feed.NewReader(s.options.Client, s.options.Credentials, s.Store)
	wait := min(s.options.Timeout, maxWait)
	for ctx.Err() == nil {
		_ = s.retryUntilSuccess(ctx, func() error { // It fails only at shutdown.
			ctx, cancel := context.WithTimeout(ctx, wait+s.options.Timeout)
			defer cancel()
			peer := s.options.ListPeers()[index]
			if slices.Contains(s.options.GetRetiredNames(), peer.Name) {
				return fmt.Errorf("replica %s has been replaced", peer.Name)
			}
			_, err := reader.ReadChanges(ctx, peer.Address, wait)
			return err
		})
	}
}

func (s *Server) retryUntilSuccess(ctx context.Context, attempt func() error) (err error) {
	backOff := retry.NewBackOff(s.options.Timeout / retriesPerTimeout)
	for err = attempt(); err != nil && clock.Sleep(ctx, backOff.NextBackOff()); {
		err = attempt()
	}
	return err
}

// replicateRecords returns nil once a majority of the replicas has fsynced records. They all write in parallel.
func (s *Server) replicateRecords(ctx context.Context, records []*revocation.Record) error {
	// The first record is the key's own. The peers read any beyond one page by themselves.
	records = records[:min(len(records), revocation.MaxPageRecordCount)]
	batch, err := feed.SignBatch(s.options.Credentials, revocation.AppendReplicaRecords(nil, records))
	if err != nil {
		return err
	}
	// A cancelled request would close its connection, so the slower peers finish after the answer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.options.Timeout)
	time.AfterFunc(s.options.Timeout, cancel)
	retryContext, stopRetries := context.WithCancel(ctx)
	defer stopRetries()
	peers := s.options.ListPeers()
	results := make(chan error, len(peers)+1)
	go func() { results <- s.file.WaitUntilSaved(retryContext) }()
	for _, peer := range peers {
		go func() {
			results <- s.retryUntilSuccess(retryContext, func() error { return s.sendBatch(ctx, peer, batch) })
		}()
	}
	savedCount, majority := 0, cap(results)/2+1
	for range cap(results) {
		if result := <-results; result != nil {
			err = result
		} else if savedCount++; savedCount == majority {
			return nil
		}
	}
	return httpapi.Errorf(http.StatusServiceUnavailable,
		"the revocation is not durable yet: %d of %d replicas have stored it, and %d must; one has failed with: %v",
		savedCount, cap(results), majority, err)
}

func (s *Server) sendBatch(ctx context.Context, peer Peer, batch revocation.Batch) error {
	var name string
	err := s.options.Client.Post(ctx, peer.Address+revocation.PathRecords, batch, &name)
	if err == nil && name != peer.Name {
		err = fmt.Errorf("the replica at %s is %q, expected %q", peer.Address, name, peer.Name)
	}
	return err
}

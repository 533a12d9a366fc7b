package revocations

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	// retriesPerTimeout gives the longest delay before a failed request to a peer is repeated.
	retriesPerTimeout = 10
	// pathReplicate takes a claim of one requested record by POST, and returns the replica's name once that is on its disk.
	pathReplicate = "/v1/revocations/replicate"
)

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

// followPeer completes what replicateRecord leaves: a peer that was down, a request that failed, and a lost disk.
func (s *Server) followPeer(ctx context.Context, index int) {
	for ctx.Err() == nil {
		wait := min(s.options.Timeout, maxWait)
		_ = s.retryUntilSuccess(ctx, func() error { return s.readPeer(ctx, index, wait) }) // It fails only at shutdown.
	}
}

func (s *Server) getPeerAddress(index int) (string, error) {
	peer := s.options.ListPeers()[index]
	if slices.Contains(s.options.GetRetiredNames(), peer.Name) {
		return "", fmt.Errorf("replica %s has been replaced", peer.Name)
	}
	return peer.Address, nil
}

func (s *Server) readPeer(ctx context.Context, index int, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait+s.options.Timeout)
	defer cancel()
	name := s.options.ListPeers()[index].Name
	address, err := s.getPeerAddress(index)
	if err == nil {
		_, err = s.readers[index].ReadChanges(ctx, address, wait)
	}
	s.isReachable.Store(name, err == nil)
	return err
}

// IsPeerReachable reports whether the last read from the peer called name has succeeded.
func (s *Server) IsPeerReachable(name string) bool {
	isReachable, _ := s.isReachable.Load(name)
	return isReachable == true
}

// majorityRead is the last read of ReadFromMajority. It serves every call that began before it.
type majorityRead struct {
	mutex sync.Mutex
	// startCount counts the reads. It changes only under mutex.
	startCount atomic.Uint64
	err        error
}

// ReadFromMajority returns nil once the log has all records of a majority of intact replicas, and so each that was acknowledged before.
func (s *Server) ReadFromMajority(ctx context.Context) error {
	last := &s.majorityRead
	earlierCount := last.startCount.Load()
	last.mutex.Lock()
	defer last.mutex.Unlock()
	if last.startCount.CompareAndSwap(earlierCount, earlierCount+1) {
		var reads []func(context.Context) error
		for index, reader := range s.readers {
			reads = append(reads, func(ctx context.Context) error {
				address, err := s.getPeerAddress(index)
				if err != nil {
					return err
				}
				return reader.ReadAllRecords(ctx, address)
			})
		}
		last.err = nil
		if readCount, err := s.runRequests(ctx, reads, len(reads)/2); err != nil {
			last.err = httpapi.Errorf(http.StatusServiceUnavailable,
				"%d other replicas have supplied their revocation records, and %d must; one has failed with: %v", readCount, len(reads)/2, err)
		}
	}
	return last.err
}

func (s *Server) retryUntilSuccess(ctx context.Context, attempt func() error) (err error) {
	backOff := retry.NewBackOff(s.options.Timeout / retriesPerTimeout)
	for err = attempt(); err != nil && clock.Sleep(ctx, backOff.NextBackOff()); {
		err = attempt()
	}
	return err
}

// replicateRecord returns nil once a majority of the replicas has fsynced a requested record. They all write in parallel.
func (s *Server) replicateRecord(ctx context.Context, record *revocation.Record) error {
	writes := append(s.listPeerWrites(pathReplicate, claim{Records: revocation.AppendReplicaRecords(nil, []*revocation.Record{record})}),
		s.file.WaitUntilSaved)
	return s.runWrites(ctx, writes, len(writes)/2+1)
}

// storeClaim admits the request in a peer's record. A replica that cannot, because its ledger is behind, gets it from followPeer.
func (s *Server) storeClaim(request *http.Request, input claim) (string, error) {
	claimed, err := revocation.ParseRecords(input.Records)
	if err != nil {
		return "", httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	if s.AdmitRequests(s.GetLog().ListUncovered(claimed)); !s.waitUntilCovered(request.Context(), claimed) {
		return "", httpapi.Errorf(http.StatusServiceUnavailable, "replica %s cannot verify the request for the revocation",
			s.options.Credentials.Identity().Name)
	}
	return s.acknowledgeRecords(request.Context())
}

// forwardBatch returns nil once enough peers have stored batch to sign its records together with this replica.
func (s *Server) forwardBatch(ctx context.Context, batch revocation.Batch) error {
	return s.runWrites(ctx, s.listPeerWrites(revocation.PathRecords, batch), s.verifier.CountRequiredSignatures()-1)
}

func (s *Server) listPeerWrites(path string, input any) (writes []func(context.Context) error) {
	for _, peer := range s.options.ListPeers() {
		writes = append(writes, func(ctx context.Context) error {
			var name string
			err := s.options.Client.Post(ctx, peer.Address+path, input, &name)
			if err == nil && name != peer.Name {
				err = fmt.Errorf("the replica at %s is %q, expected %q", peer.Address, name, peer.Name)
			}
			return err
		})
	}
	return writes
}

// runWrites returns nil once requiredCount of writes have succeeded.
func (s *Server) runWrites(ctx context.Context, writes []func(context.Context) error, requiredCount int) error {
	if savedCount, err := s.runRequests(ctx, writes, requiredCount); err != nil {
		return httpapi.Errorf(http.StatusServiceUnavailable,
			"the revocation is not durable yet: %d of %d replicas have stored it, and %d must; one has failed with: %v",
			savedCount, len(writes), requiredCount, err)
	}
	return nil
}

// runRequests runs and retries requests in parallel until requiredCount of them have succeeded.
func (s *Server) runRequests(ctx context.Context, requests []func(context.Context) error, requiredCount int) (successCount int, err error) {
	// A cancelled request would close its connection, so the slower peers finish after the answer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.options.Timeout)
	time.AfterFunc(s.options.Timeout, cancel)
	retryContext, stopRetries := context.WithCancel(ctx)
	defer stopRetries()
	results := make(chan error, len(requests))
	for _, request := range requests {
		go func() { results <- s.retryUntilSuccess(retryContext, func() error { return request(ctx) }) }()
	}
	for index := 0; index < len(requests) && successCount < requiredCount; index++ {
		if result := <-results; result != nil {
			err = result
		} else {
			successCount++
		}
	}
	if successCount == requiredCount {
		err = nil
	}
	return successCount, err
}

package control

import (
	"context"
	"errors"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	readyPollInterval  = 50 * time.Millisecond
	socketPollInterval = 2 * time.Second
)

func (b *benchmark) measureRestarts(ctx context.Context) error {
	for _, measure := range []func(context.Context) error{b.restartCaches, b.restartFollower, b.restartAllNodes} {
		if err := b.waitForConvergence(ctx); err != nil {
			return err
		}
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) restartFollower(ctx context.Context) error {
	b.reporter.Printf("Restarting a follower")
	status, err := b.fetchRepositoryStatus(ctx)
	if err != nil {
		return err
	}
	follower := b.listGroups(status.Leader)[groupFollower][0]
	if err := b.client.KillNodes(ctx, follower); err != nil {
		return err
	}
	startTime := time.Now()
	if err := b.startAndWait(ctx, follower); err != nil {
		return err
	}
	b.result.Restarts.ReplicaSeconds = time.Since(startTime).Seconds()
	for _, node := range b.client.GetStatus(ctx) {
		if node.ID == follower.ID {
			b.result.Restarts.ReplicaRSSBytes = node.RSSBytes
		}
	}
	return nil
}

// startAndWait returns once the nodes are ready. It queries no other node.
func (b *benchmark) startAndWait(ctx context.Context, nodes ...*inventory.Node) error {
	if err := b.client.StartNodes(ctx, nodes...); err != nil {
		return err
	}
	for _, node := range nodes {
		deadline := time.Now().Add(lab.DefaultStallTimeout)
		for err := errors.New("not queried"); err != nil; err = b.inventory.Get(ctx, node, daemon.ReadyPath, nil) {
			if time.Now().After(deadline) || !clock.Sleep(ctx, readyPollInterval/time.Duration(len(nodes))) {
				return errors.Join(errors.New(node.ID+" is not ready after its restart"), err)
			}
		}
	}
	return nil
}

func (b *benchmark) restartCaches(ctx context.Context) error {
	m, result := b.inventory, &b.result.Restarts
	caches := m.FilterNodes(func(node *inventory.Node) bool {
		return node.Role == identity.RoleCache && node.ASN != identity.FederationASN
	})
	b.reporter.Printf("Restarting the %d caches of the members", len(caches))
	wiped := b.listGroups("")["cache"][0]
	if err := errors.Join(b.client.KillNodes(ctx, wiped), b.client.WipeData(ctx, wiped)); err != nil {
		return err
	}
	var err error
	if result.FullDownloadBytes, _, err = b.measureDownload(ctx, "full_download", wiped); err != nil {
		return err
	}
	if err := b.client.KillNodes(ctx, caches...); err != nil {
		return err
	}
	result.CacheBytes, result.CachesSeconds, err = b.measureDownload(ctx, "cache_restart", caches...)
	return err
}

// measureDownload starts caches, and returns what the replicas write for each until all are ready.
func (b *benchmark) measureDownload(ctx context.Context, name string, caches ...*inventory.Node) (byteCount, seconds float64, err error) {
	for _, node := range caches {
		delete(b.pids, node)
	}
	p, err := b.measurePhase(ctx, name, allKeysProfileDuration, func() error { return b.startAndWait(ctx, caches...) })
	followerCount := float64(len(b.inventory.ListNodes(identity.RoleRepo)) - 1)
	total := p.costs[groupLeader].addMultiple(followerCount, p.costs[groupFollower])
	return total.WrittenBytes / float64(len(caches)), p.duration.Seconds(), err
}

func (b *benchmark) restartAllNodes(ctx context.Context) error {
	m, result := b.inventory, &b.result.Restarts
	b.reporter.Printf("Restarting all %d nodes at once", len(m.Nodes))
	first, err := b.fetchRepositoryStatus(ctx)
	if err != nil {
		return err
	}
	if err := b.client.KillNodes(ctx, m.Nodes...); err != nil {
		return err
	}
	startTime := time.Now()
	if err := b.client.StartNodes(ctx, m.Nodes...); err != nil {
		return err
	}
	pollContext, stopPolling := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() { result.MaxSocketCount = b.pollSocketCounts(pollContext, b.client.GetStatus(pollContext)) })
	err = b.waitForConvergence(ctx)
	result.AllSeconds = time.Since(startTime).Seconds()
	stopPolling()
	poller.Wait()
	if err != nil {
		return err
	}
	last, err := b.fetchRepositoryStatus(ctx)
	result.TermCount = last.Term - first.Term
	return err
}

// pollSocketCounts returns the most sockets that one replica has had until ctx ends.
func (b *benchmark) pollSocketCounts(ctx context.Context, status supervisor.Status) (maxCount int) {
	for isLast := false; !isLast; {
		isLast = !clock.Sleep(ctx, socketPollInterval)
		for index, node := range b.inventory.Nodes {
			if node.Role == identity.RoleRepo {
				count, _ := usage.CountSockets(status[index].PID) // The wait for convergence reports an exit.
				maxCount = max(maxCount, count)
			}
		}
	}
	return maxCount
}

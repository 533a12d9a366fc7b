package routerbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/bench/gauges"
	"pathseal.example/pathseal/internal/lab/usage"
)

const countsPollInterval = 100 * time.Millisecond

// routerCounts holds a router's established sessions, usable received routes and queued prefixes.
type routerCounts struct{ sessions, unsigned, valid, queued int }

// waitForCounts polls the router's metrics until they equal expected, and returns its largest RSS meanwhile.
func (b *peersBenchmark) waitForCounts(expected routerCounts) (maxRSSBytes int64, err error) {
	var previous routerCounts
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		if !clock.Sleep(b.ctx, countsPollInterval) {
			return 0, context.Cause(b.ctx)
		}
		var counts routerCounts
		counts, err = b.fetchCounts()
		if err != nil {
			continue // The router may not be listening yet.
		}
		process, err := usage.ReadProcess(b.pid)
		maxRSSBytes = max(maxRSSBytes, process.RSSBytes)
		if counts == expected || err != nil {
			return maxRSSBytes, err
		}
		if counts != previous {
			previous = counts
			progressTime = time.Now()
		}
	}
	return 0, errors.Join(fmt.Errorf("the router has had %+v for %s, expected %+v", previous, stallTimeout, expected), err)
}

func (b *peersBenchmark) fetchCounts() (counts routerCounts, err error) {
	ctx, cancel := context.WithTimeout(b.ctx, stallTimeout)
	defer cancel()
	sumGauges, err := gauges.Fetch(ctx, http.DefaultClient, "http://"+net.JoinHostPort(b.routerHost, metricsPort))
	if err != nil {
		return counts, err
	}
	sessionCount := sumGauges("peer_established", "")
	return routerCounts{
		sessions: sessionCount,
		// The probe can be in the queue and in a batch of each session.
		queued:   max(sumGauges("peer_queued_prefixes", "")-2*sessionCount, 0),
		unsigned: sumGauges("received_routes", "unsigned"), valid: sumGauges("received_routes", "valid"),
	}, nil
}

package timeline

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/identity"
)

// clockReadCount is the number of reads of a host's clock, of which the fastest counts.
const clockReadCount = 5

var counterIndexes = map[identity.Role]int{
	identity.RoleRouter: counterRouters, identity.RoleCache: counterCaches, identity.RoleRepo: counterReplicas,
	identity.RoleCA: counterCAs, identity.RoleHostedCA: counterCAs,
}

// remoteHost reaches a host through one of its supervisors, and keeps its evidence of one job.
type remoteHost struct {
	inventory     *inventory.Inventory
	name, address string
	hasRouters    bool
	// clockOffset is the host's clock minus this machine's.
	clockOffset, roundTripTime time.Duration
	hostResult
	routers map[string]*routerTimes
}

func listHosts(m *inventory.Inventory) (hosts []*remoteHost) {
	for _, node := range m.Nodes {
		index := slices.IndexFunc(hosts, func(h *remoteHost) bool { return h.name == node.Host })
		if index < 0 {
			index = len(hosts)
			hosts = append(hosts, &remoteHost{inventory: m, name: node.Host, address: m.Supervisors[node.SupervisorIndex].Address})
		}
		hosts[index].hasRouters = hosts[index].hasRouters || node.Role == identity.RoleRouter
	}
	return hosts
}

func callHosts(hosts []*remoteHost, call func(*remoteHost) error) error {
	var group errgroup.Group
	for _, h := range hosts {
		group.Go(func() error {
			if err := call(h); err != nil {
				return fmt.Errorf("host %s: %w", h.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (h *remoteHost) sendRequest(ctx context.Context, path string, input, output any) error {
	client, err := h.inventory.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return err
	}
	return client.Post(ctx, h.address+path, input, output)
}

// startJob measures the clock's offset, and starts the sampling of the processes in status.
func (h *remoteHost) startJob(ctx context.Context, status supervisor.Status) error {
	h.roundTripTime = math.MaxInt64
	for range clockReadCount {
		var hostTime time.Time
		sentAt := time.Now()
		if err := h.sendRequest(ctx, pathClock, nil, &hostTime); err != nil {
			return err
		}
		if elapsed := time.Since(sentAt); elapsed < h.roundTripTime {
			h.roundTripTime, h.clockOffset = elapsed, hostTime.Sub(sentAt.Add(elapsed/2))
		}
	}
	processes := []sampledProcess{}
	for index, node := range h.inventory.Nodes {
		if node.Host == h.name && node.HostedBy == "" && !node.Lightweight {
			processes = append(processes, sampledProcess{node.ID, status[index].PID, counterIndexes[node.Role]})
		}
	}
	return h.sendRequest(ctx, pathStart, processes, nil)
}

func (h *remoteHost) scanLogs(ctx context.Context, request scanRequest) error {
	request.Since = request.Since.Add(h.clockOffset)
	return h.sendRequest(ctx, pathScan, request, &h.routers)
}

// getCounters interpolates between the samples around instant, which is on this machine's clock.
func (h *remoteHost) getCounters(instant time.Time) counters {
	instant = instant.Add(h.clockOffset)
	index, _ := slices.BinarySearchFunc(h.Samples, instant, func(s sample, instant time.Time) int { return s.Time.Compare(instant) })
	before, after := h.Samples[max(index-1, 0)], h.Samples[min(index, len(h.Samples)-1)]
	if after.Time.After(before.Time) {
		fraction := float64(instant.Sub(before.Time)) / float64(after.Time.Sub(before.Time))
		for counter, value := range before.Counters {
			before.Counters[counter] += fraction * (after.Counters[counter] - value)
		}
	}
	return before.Counters
}

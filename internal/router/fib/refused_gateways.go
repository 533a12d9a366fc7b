package fib

import (
	"errors"
	"maps"
	"net/netip"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file makes a next hop unresolvable while the kernel refuses every route through its gateway.

// probeGateway returns the error with which the kernel refuses any route through gateway. The kernel checks
// the gateway before it finds no route to replace. A lack of memory says nothing about the gateway.
func (t *kernelTable) probeGateway(gateway Gateway) (refusal error) {
	probe := routeRequest{prefix: bgp.PrefixFrom(netip.PrefixFrom(gateway.Address, 0).Masked()), gateway: gateway, isProbe: true}
	t.writeRoutes([]routeRequest{probe}, func(_ int, err error) {
		if !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOMEM) && !errors.Is(err, unix.ENOBUFS) {
			refusal = err
		}
	})
	return refusal
}

// resolveNextHop requires mutex.
func (t *tracker) resolveNextHop(tx *rib.ReadTx, nextHop policy.NextHop) trackedNextHop {
	var tracked trackedNextHop
	tracked.resolution = t.monitor.resolveNextHop(nextHop, func(prefix bgp.Prefix) []policy.NextHop {
		nextHops := listUsableNextHops(tx, prefix)
		if len(nextHops) > 0 {
			tracked.prefixes = append(tracked.prefixes, prefix)
		}
		return nextHops
	})
	if t.refusedGateways[tracked.gateway] {
		tracked.refusedGateway, tracked.gateway = tracked.gateway, Gateway{}
	}
	return tracked
}

// probeGateways tells the tracker which of gateways the kernel refuses.
func (w *Writer) probeGateways(kernel *kernelTable, gateways map[Gateway]bool) {
	for gateway := range gateways {
		err := kernel.probeGateway(gateway)
		w.tracker.mutex.Lock()
		isChanged := w.tracker.refusedGateways[gateway] != (err != nil)
		w.tracker.refusedGateways[gateway] = err != nil
		w.tracker.mutex.Unlock()
		if isChanged {
			w.needsBackupScan.Store(true)
			notify.Send(w.tracker.signal)
		}
		if isChanged && err != nil {
			w.gatewayLog.Do(func() {
				w.logger.Warn("the kernel refuses a gateway; its routes are not selected", "gateway", gateway.Address, "error", err)
			})
		}
	}
}

// retryRefusedGateways probes the refused gateways that a next hop still leads to, and removes the others.
func (w *Writer) retryRefusedGateways(kernel *kernelTable) {
	used := map[Gateway]bool{}
	w.tracker.mutex.Lock()
	for _, tracked := range w.tracker.nextHops {
		for _, gateway := range [...]Gateway{tracked.gateway, tracked.refusedGateway} {
			if w.tracker.refusedGateways[gateway] {
				used[gateway] = true
			}
		}
	}
	w.tracker.refusedGateways = maps.Clone(used)
	w.tracker.mutex.Unlock()
	w.probeGateways(kernel, used)
}

// probeGroupGateways finds the refusals that no write shows: the kernel keeps a nexthop group and its routes
// when a member's link loses IPv6.
func (w *Writer) probeGroupGateways(kernel *kernelTable) {
	gateways := map[Gateway]bool{}
	for number := range w.groups.byNumber {
		for _, gateway := range w.groups.byNumber[number].key.pair {
			if w.tracker.monitor.isCurrent(gateway) {
				gateways[gateway] = true
			}
		}
	}
	w.probeGateways(kernel, gateways)
}

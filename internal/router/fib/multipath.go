package fib

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// This file spreads the traffic of a prefix over its equal routes.

// MaxPathCount is the highest argument of EnableMultipath.
const MaxPathCount = 64

// multipath is nil in a Writer that uses only the selected route. Its fields are guarded like the Writer's queues.
type multipath struct {
	maxPathCount int
	// installed holds the prefixes that had several equal routes when they were last dequeued.
	installed *rib.Set
	routes    []rib.Route
}

// EnableMultipath gives each kernel route up to maxPathCount gateways. It must be called before the table has routes.
func (w *Writer) EnableMultipath(tx *rib.Tx, maxPathCount int) {
	w.multipath = &multipath{maxPathCount: maxPathCount, installed: tx.NewSet()}
	tx.EnableEqualRoutes()
	tx.Subscribe(w.queueChangedAlternatives)
}

func (w *Writer) queueChangedAlternatives(tx *rib.Tx, changes []rib.BestChange, isBulk bool) {
	queue := w.changed
	if isBulk {
		queue = w.bulk
	}
	for _, change := range changes {
		for mask := change.Mask; mask != 0 && change.Kind == rib.ChangeAlternative; mask &= mask - 1 {
			index := rib.Index(change.WordIndex*64 + bits.TrailingZeros64(mask))
			if w.multipath.installed.Contains(index) || len(w.multipath.listRoutes(&tx.ReadTx, index)) > 1 {
				queue.Add(index)
				tx.Notify(w.signal)
			}
		}
	}
}

// listRoutes returns a buffer that the next call overwrites. A blackhole route shares its traffic with no other.
func (m *multipath) listRoutes(tx *rib.ReadTx, index rib.Index) []rib.Route {
	if m == nil || !tx.MayHaveAlternative(index) {
		return nil
	}
	isBlackhole := func(route rib.Route) bool { return tx.GetHeader(route.Path).Flags&policy.FlagBlackhole != 0 }
	if m.routes = tx.AppendEqualRoutes(m.routes[:0], index); len(m.routes) == 0 || isBlackhole(m.routes[0]) {
		return nil
	}
	return slices.DeleteFunc(m.routes, isBlackhole)
}

// findEqualGateways returns nil unless the prefix needs several gateways. It is called within accessGateways.
func (w *Writer) findEqualGateways(tx *rib.ReadTx, routes []rib.Route) (gateways []Gateway) {
	if len(routes) < 2 {
		return nil
	}
	for _, route := range routes {
		gateway := w.tracker.nextHops[tx.GetHeader(route.Path).NextHop].gateway
		if gateway.Interface != 0 && len(gateways) < w.multipath.maxPathCount && !slices.Contains(gateways, gateway) {
			gateways = append(gateways, gateway)
		}
	}
	if len(gateways) < 2 {
		return nil
	}
	return gateways
}

// appendMultipath appends an RTA_MULTIPATH attribute.
func appendMultipath(dst []byte, gateways []Gateway, destination netip.Addr) []byte {
	order := binary.NativeEndian
	attributeStart := len(dst)
	dst = appendAttributeHeader(dst, unix.RTA_MULTIPATH, 0)
	for _, gateway := range gateways {
		start := len(dst)
		dst = order.AppendUint32(append(dst, 0, 0, unix.RTNH_F_ONLINK, 0), gateway.Interface) // struct rtnexthop
		dst = appendGatewayAddress(dst, gateway.Address, destination)
		order.PutUint16(dst[start:], uint16(len(dst)-start))
	}
	order.PutUint16(dst[attributeStart:], uint16(len(dst)-attributeStart))
	return dst
}

// matchesPaths reports whether paths are gateways, in any order.
func matchesPaths(gateways []Gateway, paths []path) bool {
	return len(gateways) == len(paths) && !slices.ContainsFunc(gateways, func(gateway Gateway) bool {
		return !slices.ContainsFunc(paths, gateway.matches)
	})
}

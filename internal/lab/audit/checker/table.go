package checker

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

const (
	maxDiscrepancyCount = 5_000

	// A fingerprint is 16 bits: zero for no route, else an AS path hash with these flags.
	fingerprintSize    = 2
	fingerprintSigned  = 1 << 0
	fingerprintPresent = 1 << 1
)

// Table is the part of a router's table dump that can only be evaluated together
// with the other routers' dumps and with the changes made while they were taken.
type Table struct {
	Router string
	// Error says why the dump is missing or incomplete.
	Error string
	// Missing holds expected prefixes without a route, and Unexpected routes
	// without an origin. OmittedCount counts further ones of both kinds.
	Missing, Unexpected []netip.Prefix
	OmittedCount        int
	// Exported holds by peer name, for each compared prefix, the fingerprint of
	// the route that the peer should hold. Received holds those of Adj-RIB-In.
	Exported, Received map[string][]byte
	// PackedBest holds 1 for each compared prefix whose selected route is packed.
	PackedBest []byte
	// HasPackedFormat means that the router's release can verify packed routes.
	HasPackedFormat bool
	IsSigning       bool
	Position        model.Position
}

func (t *Table) addDiscrepancy(list *[]netip.Prefix, prefix netip.Prefix) {
	if len(*list) < maxDiscrepancyCount {
		*list = append(*list, prefix)
	} else {
		t.OmittedCount++
	}
}

// TableChecker checks one router's table dump, in one bit of memory per prefix.
type TableChecker struct {
	pathChecker
	expectation *Expectation
	table       Table
	// reachedBits is indexed like Origins.entries; reachedOthers holds unconfigured prefixes.
	reachedBits   []uint64
	reachedOthers map[netip.Prefix]bool
	startedAt     time.Time
	isComplete    bool
	// lastPacked holds, by peer name, the prefix of its latest row with a packed route.
	lastPacked map[string]netip.Prefix
	// fallbacks holds the peers from which the router declined BGPsec at the start of the dump. It still sends them signed routes.
	fallbacks map[string]bool
}

// NewTableChecker returns a checker for a dump of router.
func NewTableChecker(history *History, expectation *Expectation, router *inventory.Node, verifier *Verifier) *TableChecker {
	c := &TableChecker{
		pathChecker: newPathChecker(history, router, verifier), expectation: expectation,
		table:       Table{Router: router.Name, Exported: map[string][]byte{}, Received: map[string][]byte{}},
		reachedBits: make([]uint64, len(expectation.entries)/64+1), reachedOthers: map[netip.Prefix]bool{},
		lastPacked: map[string]netip.Prefix{}, fallbacks: map[string]bool{},
	}
	c.table.PackedBest = make([]byte, len(expectation.compared))
	for _, peer := range history.peers[router.Name] {
		size := fingerprintSize * len(expectation.compared)
		c.table.Exported[peer.Name], c.table.Received[peer.Name] = make([]byte, size), make([]byte, size)
	}
	return c
}

// AddRecord evaluates the next record of the dump.
func (c *TableChecker) AddRecord(record *transition.Record) {
	c.beginRecord(record)
	switch event := &record.Event; record.Kind {
	case transition.KindStart:
		c.table.HasPackedFormat = event.Packed
		if event.Reason != "" {
			c.addViolation(P2, "the transition log is incomplete: %s", event.Reason)
		}
	case transition.KindView:
		c.view = *event
		c.startedAt = record.Time
		c.table.Position = event.Position
		for _, added := range event.AddedKeys {
			c.viewKeys[added.KeyID] = added.PublicKey
		}
	case transition.KindSession:
		c.sessions[event.Peer] = new(*event)
	case transition.KindFallback:
		c.fallbacks[event.Peer] = true
	case transition.KindSigningKey:
		c.table.IsSigning = !event.Key.SKI.IsZero()
	case transition.KindRoute, transition.KindBest:
		c.evaluateRow(&record.Route, record.Kind == transition.KindBest)
	case transition.KindEnd:
		c.isComplete = true
	}
}

// getPublicKey also accepts keys that can have entered the view since the dump began.
func (c *TableChecker) getPublicKey(id model.KeyID) []byte {
	if publicKey := c.viewKeys[id]; publicKey != nil {
		return publicKey
	}
	if k := c.keys[id]; k != nil && !k.publication.isInEffectAt(c.view.Position) {
		return k.publicKey
	}
	return nil
}

func (c *TableChecker) evaluateRow(route *transition.Route, isBest bool) {
	c.checkAcceptedRoute(route, c.getPublicKey)
	if route.State == model.RouteValid || isUnderRetiredKey(route) {
		c.checkRevocations(route, isBest)
	}
	if route.Set != nil {
		c.lastPacked[route.Peer] = route.Prefix
	}
	index, isConfigured := c.expectation.indexes.findIndexFrom(route.Prefix, c.prefixIndex)
	c.prefixIndex = index
	if !isConfigured {
		if isBest {
			c.reachedOthers[route.Prefix] = true
		}
		return
	}
	if isBest {
		c.reachedBits[index/64] |= 1 << (index % 64)
	}
	offset := fingerprintSize * c.expectation.entries[index].comparedIndex
	switch {
	case offset < 0 || !route.State.IsUsable() && route.State != model.RouteOriginInvalid:
	case isBest:
		c.recordExports(route, offset)
	case c.table.Received[route.Peer] != nil:
		binary.BigEndian.PutUint16(c.table.Received[route.Peer][offset:], computeFingerprint(route.Hops, c.wasSentSigned(route)))
	}
}

// wasSentSigned also covers a route that was delivered but rejected by RFC 6811.
func (c *TableChecker) wasSentSigned(route *transition.Route) bool {
	if route.State != model.RouteOriginInvalid {
		return isVerified(route.State)
	}
	if len(route.Hops) > 0 {
		return !route.Hops[0].SKI.IsZero()
	}
	session := c.sessions[route.Peer]
	return session != nil && session.BGPsec
}

func (c *TableChecker) checkRevocations(route *transition.Route, isBest bool) {
	c.findings.Counts[P4].Checked++
	switch index := c.findOverdueHop(route, c.startedAt); {
	case index < 0:
	case c.view.Fresh:
		c.addViolation(P4, "route from %s still uses key %s of AS%d, revoked more than two cycles ago",
			route.Peer, route.Hops[index].SKI, route.Hops[index].ASN)
	case isBest:
		c.countCutOffRoute(route)
	}
}

func (c *TableChecker) recordExports(best *transition.Route, offset int32) {
	if c.lastPacked[best.Peer] == best.Prefix {
		c.table.PackedBest[offset/fingerprintSize] = 1
	}
	externalHops := append([]transition.Hop{{ASN: c.router.ASN}}, best.Hops...)
	for _, peer := range c.peers[c.router.Name] {
		if !c.isExported(best, peer) {
			continue
		}
		hops := externalHops
		session := c.sessions[peer.Name]
		if peer.ASN == c.router.ASN {
			hops = best.Hops
		}
		isSigned := best.State != model.RouteUnsigned && session != nil && (session.BGPsec || c.fallbacks[peer.Name]) &&
			(best.State != model.RouteRetired || session.Relay || session.KeepsRetired)
		binary.BigEndian.PutUint16(c.table.Exported[peer.Name][offset:], computeFingerprint(hops, isSigned))
	}
}

// computeFingerprint ignores prepending.
func computeFingerprint(hops []transition.Hop, isSigned bool) uint16 {
	var hash uint64
	for index, hop := range hops {
		if index == 0 || hop.ASN != hops[index-1].ASN {
			hash = (hash ^ hash>>32 + uint64(hop.ASN)) * 0x9e3779b97f4a7c15
		}
	}
	fingerprint := uint16(hash>>50)<<2 | fingerprintPresent
	if isSigned {
		fingerprint |= fingerprintSigned
	}
	return fingerprint
}

// FinishDump returns the findings and the rest of the dump. readErr is the error, if any, that ended reading.
func (c *TableChecker) FinishDump(readErr error) (*Findings, *Table) {
	if readErr != nil || !c.isComplete {
		return c.findings, &Table{Router: c.router.Name, Error: fmt.Sprintf("the table dump is incomplete: %v", readErr)}
	}
	reachable := c.expectation.findReachableASNs(c.router.ASN)
	checkPrefix := func(prefix netip.Prefix, origins []uint32, isReached bool) {
		switch {
		case isReached && len(origins) == 0 && !c.expectation.hasImpairedRouter:
			c.table.addDiscrepancy(&c.table.Unexpected, prefix)
		case !isReached && slices.ContainsFunc(origins, func(asn uint32) bool { return reachable[asn] }):
			if c.expectation.changed[prefix] == nil || !c.expectation.hasInvalidOrigin(prefix, origins) {
				c.table.addDiscrepancy(&c.table.Missing, prefix)
			}
		}
	}
	isReached := func(index int32) bool { return c.reachedBits[index/64]>>(index%64)&1 != 0 }
	for index := range int32(len(c.expectation.entries)) {
		if entry := &c.expectation.entries[index]; !isReached(index) {
			if _, isChanged := c.expectation.changed[entry.prefix]; !isChanged {
				checkPrefix(entry.prefix, entry.asns, false)
			}
		}
	}
	for prefix, origins := range c.expectation.changed {
		index, isConfigured := c.expectation.indexes.findIndex(prefix)
		checkPrefix(prefix, origins, isConfigured && isReached(index) || c.reachedOthers[prefix])
		delete(c.reachedOthers, prefix)
	}
	for prefix := range c.reachedOthers {
		checkPrefix(prefix, nil, true)
	}
	c.findings.Counts[P5].Checked += len(c.expectation.entries)
	return c.findings, &c.table
}

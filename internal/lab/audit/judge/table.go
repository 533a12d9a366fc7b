package judge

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

// Table is the part of a router's table dump that can only be judged together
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
	IsSigning          bool
	Position           model.Position
}

func (t *Table) addDiscrepancy(list *[]netip.Prefix, prefix netip.Prefix) {
	if len(*list) < maxDiscrepancyCount {
		*list = append(*list, prefix)
	} else {
		t.OmittedCount++
	}
}

// TableJudge checks one router's table dump, in one bit of memory per prefix.
type TableJudge struct {
	pathJudge
	expectation *Expectation
	table       Table
	// reachedBits is indexed like Origins.entries; reachedOthers holds unconfigured prefixes.
	reachedBits   []uint64
	reachedOthers map[netip.Prefix]bool
	startedAt     time.Time
	isComplete    bool
}

// NewTableJudge returns a judge for a dump of router.
func NewTableJudge(history *History, expectation *Expectation, router *inventory.Node, verifier *Verifier) *TableJudge {
	j := &TableJudge{
		pathJudge: newPathJudge(history, router, verifier), expectation: expectation,
		table:       Table{Router: router.Name, Exported: map[string][]byte{}, Received: map[string][]byte{}},
		reachedBits: make([]uint64, len(expectation.entries)/64+1), reachedOthers: map[netip.Prefix]bool{},
	}
	for _, peer := range history.peers[router.Name] {
		size := fingerprintSize * len(expectation.compared)
		j.table.Exported[peer.Name], j.table.Received[peer.Name] = make([]byte, size), make([]byte, size)
	}
	return j
}

// AddRecord judges the next record of the dump.
func (j *TableJudge) AddRecord(record *transition.Record) {
	j.beginRecord(record)
	switch event := &record.Event; record.Kind {
	case transition.KindStart:
		if event.Reason != "" {
			j.addViolation(P2, "the transition log is incomplete: %s", event.Reason)
		}
	case transition.KindView:
		j.view, j.startedAt, j.table.Position = *event, record.Time, event.Position
		for _, added := range event.AddedKeys {
			j.viewKeys[added.KeyID] = added.PublicKey
		}
	case transition.KindSession:
		j.sessions[event.Peer] = new(*event)
	case transition.KindSigningKey:
		j.table.IsSigning = !event.Key.SKI.IsZero()
	case transition.KindRoute, transition.KindBest:
		j.judgeRow(&record.Route, record.Kind == transition.KindBest)
	case transition.KindEnd:
		j.isComplete = true
	}
}

// getPublicKey also accepts keys that can have entered the view since the dump began.
func (j *TableJudge) getPublicKey(id model.KeyID) []byte {
	if publicKey := j.viewKeys[id]; publicKey != nil {
		return publicKey
	}
	if k := j.keys[id]; k != nil && !k.publication.isInEffectAt(j.view.Position) {
		return k.publicKey
	}
	return nil
}

func (j *TableJudge) judgeRow(route *transition.Route, isBest bool) {
	j.checkAcceptedRoute(route, j.getPublicKey)
	if route.State == model.RouteValid {
		j.checkRevocations(route, isBest)
	}
	index, isConfigured := j.expectation.indexes[route.Prefix]
	if !isConfigured {
		if isBest {
			j.reachedOthers[route.Prefix] = true
		}
		return
	}
	if isBest {
		j.reachedBits[index/64] |= 1 << (index % 64)
	}
	offset := fingerprintSize * j.expectation.entries[index].comparedIndex
	switch {
	case offset < 0 || !route.State.IsUsable() && route.State != model.RouteOriginInvalid:
	case isBest:
		j.recordExports(route, offset)
	case j.table.Received[route.Peer] != nil:
		binary.BigEndian.PutUint16(j.table.Received[route.Peer][offset:], computeFingerprint(route.Hops, j.wasSentSigned(route)))
	}
}

// wasSentSigned also covers a route that was delivered but rejected by RFC 6811.
func (j *TableJudge) wasSentSigned(route *transition.Route) bool {
	if route.State != model.RouteOriginInvalid {
		return route.State == model.RouteValid
	}
	if len(route.Hops) > 0 {
		return !route.Hops[0].SKI.IsZero()
	}
	session := j.sessions[route.Peer]
	return session != nil && session.BGPsec
}

func (j *TableJudge) checkRevocations(route *transition.Route, isBest bool) {
	j.findings.Counts[P4].Checked++
	switch index := j.findOverdueHop(route, j.startedAt); {
	case index < 0:
	case j.view.Fresh:
		j.addViolation(P4, "route from %s still uses key %s of AS%d, revoked more than two cycles ago", route.Peer, route.Hops[index].SKI, route.Hops[index].ASN)
	case isBest:
		j.countCutOffRoute(route)
	}
}

func (j *TableJudge) recordExports(best *transition.Route, offset int32) {
	externalHops := append([]transition.Hop{{ASN: j.router.ASN}}, best.Hops...)
	for _, peer := range j.peers[j.router.Name] {
		if !j.isExported(best, peer) {
			continue
		}
		hops, session := externalHops, j.sessions[peer.Name]
		if peer.ASN == j.router.ASN {
			hops = best.Hops
		}
		isSigned := best.State != model.RouteUnsigned && session != nil && session.BGPsec
		binary.BigEndian.PutUint16(j.table.Exported[peer.Name][offset:], computeFingerprint(hops, isSigned))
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
func (j *TableJudge) FinishDump(readErr error) (*Findings, *Table) {
	if readErr != nil || !j.isComplete {
		return j.findings, &Table{Router: j.router.Name, Error: fmt.Sprintf("the table dump is incomplete: %v", readErr)}
	}
	reachable := j.expectation.findReachableASNs(j.router.ASN)
	checkPrefix := func(prefix netip.Prefix, origins []uint32, isReached bool) {
		switch {
		case isReached && len(origins) == 0 && !j.expectation.hasImpairedRouter:
			j.table.addDiscrepancy(&j.table.Unexpected, prefix)
		case !isReached && slices.ContainsFunc(origins, func(asn uint32) bool { return reachable[asn] }):
			if j.expectation.changed[prefix] == nil || !j.expectation.hasInvalidOrigin(prefix, origins) {
				j.table.addDiscrepancy(&j.table.Missing, prefix)
			}
		}
	}
	isReached := func(index int32) bool { return j.reachedBits[index/64]>>(index%64)&1 != 0 }
	for index := range int32(len(j.expectation.entries)) {
		if entry := &j.expectation.entries[index]; !isReached(index) {
			if _, isChanged := j.expectation.changed[entry.prefix]; !isChanged {
				checkPrefix(entry.prefix, entry.asns, false)
			}
		}
	}
	for prefix, origins := range j.expectation.changed {
		index, isConfigured := j.expectation.indexes[prefix]
		checkPrefix(prefix, origins, isConfigured && isReached(index) || j.reachedOthers[prefix])
		delete(j.reachedOthers, prefix)
	}
	for prefix := range j.reachedOthers {
		checkPrefix(prefix, nil, true)
	}
	j.findings.Counts[P5].Checked += len(j.expectation.entries)
	return j.findings, &j.table
}

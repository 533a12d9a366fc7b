//go:build blackbox

package blackbox

import (
	"crypto/ecdsa"
	"fmt"
	"hash/crc32"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// shardCount is the number of goroutines that verify signatures.
const shardCount = 3

func computeShard(prefix netip.Prefix) int {
	return int(crc32.ChecksumIEEE(prefix.Addr().AsSlice()) % shardCount)
}

// verifyPath may run concurrently for prefixes of different shards.
func (c *checker) verifyPath(targetASN uint32, route update) bool {
	verified := c.verifiedSignatures[computeShard(route.Prefix)]
	for index, h := range route.Hops {
		if route.Set != nil && !route.Set.isAttested(route.Prefix, h.Members) {
			return false
		}
		key := c.keys[h.SKI]
		digest := computeHopDigest(targetASN, route.Hops[index:], route.Prefix, route.Set)
		cacheKey := h.SKI + string(digest) + string(h.Signature)
		if digest == nil || key == nil || key.asn != h.ASN || h.Count == 0 ||
			!verified[cacheKey] && !ecdsa.VerifyASN1(key.publicKey, digest, h.Signature) {
			return false
		}
		verified[cacheKey] = true
		targetASN = h.ASN
	}
	return true
}

// verifyUpdates fills verifiedSignatures in parallel, ahead of the sequential checks.
func (c *checker) verifyUpdates() {
	var group sync.WaitGroup
	for shard := range shardCount {
		c.verifiedSignatures[shard] = map[string]bool{}
		group.Go(func() {
			for _, u := range c.Updates {
				if computeShard(u.Prefix) == shard {
					c.verifyPath(u.Observer.ASN, u)
				}
			}
		})
	}
	group.Wait()
}

// checkSignedPath checks a path that router r has shown as valid, or sent, by route.Time.
func (c *checker) checkSignedPath(source string, r *router, targetASN uint32, route update) {
	prefix, hops, instant := route.Prefix, route.Hops, route.Time
	isVerified := c.verifyPath(targetASN, route)
	isContiguous := r.Signing
	for _, h := range hops {
		isContiguous = isContiguous && (targetASN >= signedObserverASN || h.ASN >= originASN || c.Topology.hasSignedLink(targetASN, h.ASN))
		targetASN = h.ASN
	}
	if asn, isStable := c.Topology.Origins[prefix]; isStable {
		isContiguous = isContiguous && targetASN == asn
	}
	c.checkThat("P1 every "+source+" signed path verifies", isVerified, instant, "%s, %s: %v", r.Name, prefix, hops)
	c.checkThat("P5 no signed path crosses a legacy router", isContiguous, instant, "%s, %s: %v", r.Name, prefix, hops)
}

// tableModel holds the observers' tables, and the routes that they must converge to by origin ASN and router.
type tableModel struct {
	*checker
	tables     map[observer]map[netip.Prefix]update
	bestRoutes map[uint32]map[string]modelRoute
}

// isExpected reports whether u is the converged route to a stable prefix at instant.
func (m *tableModel) isExpected(u update, instant time.Time) bool {
	r := m.Topology.findRouter(u.Observer.Router)
	route := m.bestRoutes[m.Topology.Origins[u.Prefix]][r.Name]
	firstSigner := route.firstSigner
	if len(route.asPath) == 0 {
		firstSigner = r.Name
	}
	isPacked := m.isPacked(firstSigner, instant)
	isChanging := m.isChangingFormat(firstSigner, instant)
	isSigned := len(u.Hops) > 0
	switch {
	case !slices.Equal(u.ASPath, append([]uint32{r.ASN}, route.asPath...)):
		return false
	case !r.Signing || route.signed == 0 || u.Observer.ASN == legacyObserverASN || m.Topology.HasOnlyLegacyObservers:
		return !isSigned
	case u.Observer.ASN == packedObserverASN:
		return isSigned && (isChanging || isPacked == (u.Set != nil))
	case firstSigner == r.Name: // It uses BGPsec towards a peer without the packed format.
		return isSigned
	}
	return isChanging || isSigned != isPacked
}

func (c *checker) checkUpdates() {
	m := tableModel{c, map[observer]map[netip.Prefix]update{}, map[uint32]map[string]modelRoute{}}
	for _, r := range c.Topology.Routers {
		m.bestRoutes[r.ASN] = c.Topology.computeBestRoutes(r.ASN)
		m.tables[observer{r.Name, signedObserverASN}] = map[netip.Prefix]update{}
		if r.Signing && !c.Topology.HasOnlyLegacyObservers {
			m.tables[observer{r.Name, legacyObserverASN}] = map[netip.Prefix]update{}
			m.tables[observer{r.Name, packedObserverASN}] = map[netip.Prefix]update{}
		}
	}
	updates := c.Updates
	for _, point := range c.Checkpoints {
		for ; len(updates) > 0 && updates[0].Time.Before(point.Time); updates = updates[1:] {
			m.applyUpdate(updates[0])
		}
		if point.DuringFault {
			m.checkReachability(point.Time)
			continue
		}
		c.checkThat("the lab converges after faults", point.Error == "", point.Time, "%s", point.Error)
		m.checkTables(point.Time)
	}
}

func (m *tableModel) applyUpdate(u update) {
	checkThat := func(name string, holds bool) {
		m.checkThat(name, holds, u.Time, "%v received %s with path %v and %d signatures", u.Observer, u.Prefix, u.ASPath, len(u.Hops))
	}
	table, e := m.tables[u.Observer], m.findInterval(u.Time)
	isLossless := e.Lossless && e.RestartedRouter != u.Observer.Router
	if !u.Prefix.IsValid() {
		for _, held := range table {
			m.checkRevokedKeys(held, u.Time)
		}
		clear(table)
		if isLossless {
			checkThat("P2 no session is reset", m.isFallbackRestart(u))
		}
		return
	}
	if _, isStable := m.Topology.Origins[u.Prefix]; isStable && isLossless {
		checkThat("P2 no route is dropped, downgraded or moved", m.isExpected(u, u.Time))
		// A change to the packed format replaces a signed route at a peer that has only BGPsec.
		isUnconvertible := e.Name == "format_change" && u.Observer.ASN == signedObserverASN && len(table[u.Prefix].Hops) > 0
		name := unsignedUpdateCheck
		if isKeyCommunityChange(table[u.Prefix], u) && slices.Contains(cacheOutageIntervals, e.Name) {
			name = keyCommunityKnownIssue
		}
		checkThat(name, len(u.Hops) > 0 || e.RestartedRouter != "" || isUnconvertible)
	}
	if len(u.Hops) > 0 {
		m.checkSignedPath("sent", m.Topology.findRouter(u.Observer.Router), u.Observer.ASN, u)
	}
	if route, isInjected := m.injected[u.Prefix]; isInjected {
		checkThat("P1 a forgery is never sent on", route.Mutation == "" || route.Replaces || route.Mutation == stripSignatures &&
			len(u.Hops) == 0)
	}
	m.checkRevokedKeys(table[u.Prefix], u.Time)
	table[u.Prefix] = u
	if u.ASPath == nil {
		delete(table, u.Prefix)
	}
}

const (
	unsignedUpdateCheck = "P2 a re-sign sends no unsigned UPDATE"
	// keyCommunityKnownIssue is the part of that check which is expected to fail. See knownissues/README.md.
	keyCommunityKnownIssue = unsignedUpdateCheck + " for key communities in an outage"
)

// cacheOutageIntervals are the lossless intervals whose faults let a view become 1.5 cycles old.
var cacheOutageIntervals = []string{"quorum_loss", "lagging_caches", "total_outage"}

// isKeyCommunityChange reports whether two unsigned routes have the same path and different key communities.
func isKeyCommunityChange(held, next update) bool {
	return len(held.Hops)+len(next.Hops) == 0 && slices.Equal(held.ASPath, next.ASPath) && held.LargeCommunities != next.LargeCommunities
}

// isFallbackRestart reports whether a session of the checker's sender has ended because a router with a stale view
// began or ended a fallback by session restart. A forgery under an unknown key causes that, and no rollover.
func (c *checker) isFallbackRestart(end update) bool {
	period := span{end.Time.Add(-deliveryAllowance), end.Time.Add(deliveryAllowance)}
	return end.Observer.ASN == senderASN && slices.ContainsFunc(c.Samples, func(s sample) bool {
		return s.Router == end.Observer.Router && period.contains(s.Start) && s.View.State != "fresh" &&
			slices.Contains(s.View.Fallbacks, shownFallback{fmt.Sprint("as", senderASN), true})
	})
}

// checkRevokedKeys checks an advertisement that was in effect until end. Beyond
// two cycles after a revocation, its router must not have reported a fresh view.
func (c *checker) checkRevokedKeys(u update, end time.Time) {
	for _, h := range u.Hops {
		if key := c.keys[h.SKI]; key != nil && c.isSuperseded(key.revokedSerial-1, end) {
			overdue := span{c.firstReadAt[key.revokedSerial].Add(2 * c.Cycle), end.Add(-deliveryAllowance)}
			c.checkThat("P4 a revoked route is withdrawn or its router is stale",
				overdue.End.Before(overdue.Start) || !slices.ContainsFunc(c.Samples, func(s sample) bool {
					return s.Router == u.Observer.Router && s.View.State == "fresh" && overdue.contains(s.Start) && overdue.contains(s.End)
				}), end, "%v held %s under key %s since %s", u.Observer, u.Prefix, h.SKI, formatTime(u.Time))
		}
	}
}

func (m *tableModel) checkReachability(instant time.Time) {
	for self, table := range m.tables {
		for prefix := range m.Topology.Origins {
			m.checkThat("P5 a router without a key or view carries every route", table[prefix].ASPath != nil, instant, "%v lacks %s", self,
				prefix)
		}
	}
}

// checkTables checks the converged lab.
func (m *tableModel) checkTables(instant time.Time) {
	serial := 1
	for m.isSuperseded(serial, instant) {
		serial++
	}
	if len(m.keySets) > 0 { // The checker of a fault case has no serials.
		keyCount, expectedCount := len(m.keySets[serial]), 2*(len(m.Topology.listSigners())+2)
		m.checkThat("an idle router has two published keys", keyCount == expectedCount, instant, "%d keys, expected %d", keyCount,
			expectedCount)
	}
	for self, table := range m.tables {
		checkThat := func(name string, holds bool, prefix netip.Prefix) {
			m.checkThat(name, holds, instant, "%v has path %v and %d signatures for %s", self, table[prefix].ASPath,
				len(table[prefix].Hops), prefix)
		}
		for prefix := range m.Topology.Origins {
			u, found := table[prefix]
			checkThat("P5 every prefix has the modelled path and state", found && m.isExpected(u, instant), prefix)
		}
		for prefix, u := range table {
			m.checkRevokedKeys(u, instant)
			checkThat("no withdrawn prefix remains", m.Topology.Origins[prefix] != 0 || m.injected[prefix].Prefix.IsValid(), prefix)
		}
		for prefix, route := range m.injected {
			if key := m.keys[route.OriginSKI]; key != nil && len(m.keySets) > 0 && route.Mutation == "" && route.Time.Before(instant) {
				checkThat("P4 an injected route is present exactly while its key is",
					(table[prefix].ASPath != nil) == (key.revokedSerial > serial), prefix)
			}
		}
	}
}

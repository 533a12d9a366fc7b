package checker

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// pathChecker holds the checks that a router's log and its table dump share.
type pathChecker struct {
	*History
	router   *inventory.Node
	verifier *Verifier
	findings *Findings

	// now and prefix are those of the current record.
	now    time.Time
	prefix netip.Prefix
	// prefixIndex is that of the latest route record.
	prefixIndex int32

	view       transition.Event
	viewKeys   map[model.KeyID][]byte
	sessions   map[string]*transition.Event
	signingKey model.KeyID
}

func newPathChecker(history *History, router *inventory.Node, verifier *Verifier) pathChecker {
	return pathChecker{
		History: history, router: router, verifier: verifier, findings: &Findings{},
		viewKeys: map[model.KeyID][]byte{}, sessions: map[string]*transition.Event{},
	}
}

func (c *pathChecker) beginRecord(record *transition.Record) {
	c.now = record.Time
	c.prefix = netip.Prefix{}
	if record.Kind == transition.KindRoute || record.Kind == transition.KindBest {
		c.prefix = record.Route.Prefix
	}
}

func (c *pathChecker) newViolation(promise Promise) Violation {
	return Violation{Promise: promise, Router: c.router.Name, Prefix: c.prefix, Time: c.now}
}

func (c *pathChecker) addViolation(promise Promise, format string, arguments ...any) {
	c.findings.addViolation(c.newViolation(promise), format, arguments...)
}

func getKeyID(hop transition.Hop) model.KeyID { return model.KeyID{ASN: hop.ASN, SKI: hop.SKI} }

// checkAcceptedRoute applies P1 and P5 to a route that the router accepted.
// getPublicKey returns nil for a key that the route must not use.
func (c *pathChecker) checkAcceptedRoute(route *transition.Route, getPublicKey func(model.KeyID) []byte) {
	if !isVerified(route.State) && route.State != model.RouteUnsigned {
		return
	}
	c.findings.Counts[P5].Checked++
	if route.State == model.RouteUnsigned {
		return
	}
	c.findings.Counts[P1].Checked++
	peer := c.routers[route.Peer]
	if !c.router.Signing || peer == nil || !peer.Signing {
		c.addViolation(P5, "route from %s is shown as valid, but one end of the session does not sign", route.Peer)
		return
	}
	if peer.ASN != c.router.ASN && (len(route.Hops) == 0 || route.Hops[0].ASN != peer.ASN) {
		c.addViolation(P1, "valid route from %s has no signature of the peer's AS%d", route.Peer, peer.ASN)
		return
	}
	if route.Set != nil {
		if err := checkMembership(route); err != nil {
			c.addViolation(P1, "valid route from %s %v", route.Peer, err)
			return
		}
	}
	verifies := len(route.Signatures) > 0 && (c.verifier.isSelected(route.Signatures) || c.forgeries[route.Prefix] != nil)
	c.findings.RecordedSignatureCount += len(route.Signatures)
	targetASN := c.router.ASN
	for index, hop := range route.Hops {
		publicKey := getPublicKey(getKeyID(hop))
		if publicKey == nil && route.State == model.RouteRetired {
			publicKey = c.getRetiredPublicKey(getKeyID(hop))
		}
		switch {
		case publicKey == nil:
			c.addViolation(P1, "valid route from %s uses key %s of AS%d, which is not in the router's view", route.Peer, hop.SKI, hop.ASN)
		case hop.PCount == 0:
			c.addViolation(P1, "valid route from %s has a prepend count of 0 at AS%d", route.Peer, hop.ASN)
		case verifies && !c.verifier.verifySignature(publicKey, computeHopDigest(route, index, targetASN), &route.Signatures[index]):
			c.addViolation(P1, "valid route from %s has a signature of AS%d that does not verify", route.Peer, hop.ASN)
		case !c.signedLinks[asnPair{targetASN, hop.ASN}]:
			c.addViolation(P5, "route from %s is shown as valid, but no signing routers connect AS%d to AS%d", route.Peer, hop.ASN, targetASN)
		default:
			targetASN = hop.ASN
			continue
		}
		return
	}
	if verifies {
		c.findings.VerifiedSignatureCount += len(route.Signatures)
	}
}

// hasSigningOrigin reports whether a signing router of the route's origin network was configured
// with its prefix, or had been sent a request that can announce it.
func (c *logChecker) hasSigningOrigin(route *transition.Route) bool {
	asn := c.router.ASN
	index := c.prefixIndex
	if len(route.Hops) > 0 {
		asn = route.Hops[len(route.Hops)-1].ASN
	}
	// A forgery is evaluated by its signatures.
	if int(index) < len(c.origins.entries) && slices.Contains(c.origins.entries[index].asns, asn) || c.forgeries[route.Prefix] != nil {
		return true
	}
	end := c.now.Add(c.clockSkew)
	return slices.ContainsFunc(c.signers[asn], func(signer *inventory.Node) bool {
		return c.originations[originationKey{signer, c.classes[index]}].overlapsPeriod(time.Time{}, end) ||
			c.commands[signer].overlapsPeriod(time.Time{}, end)
	})
}

// isExported reports whether valley-free policy, route reflection and loop detection let peer hold the router's selected route.
func (c *pathChecker) isExported(route *transition.Route, peer *inventory.Node) bool {
	if peer.ASN == c.router.ASN {
		source := c.routers[route.Peer]
		return source == nil || source.ASN != peer.ASN ||
			source != peer && (slices.Contains(c.reflectors[source], c.router) || slices.Contains(c.reflectors[peer], c.router))
	}
	if slices.ContainsFunc(route.Hops, func(hop transition.Hop) bool { return hop.ASN == peer.ASN }) {
		return false
	}
	return len(route.Hops) == 0 || c.relations[asnPair{c.router.ASN, peer.ASN}] == relationCustomer ||
		c.relations[asnPair{c.router.ASN, route.Hops[0].ASN}] == relationCustomer
}

// findOverdueHop returns the index of a hop whose key was past its purge deadline at the given time, or -1.
func (c *pathChecker) findOverdueHop(route *transition.Route, at time.Time) int {
	return slices.IndexFunc(route.Hops, func(hop transition.Hop) bool { return c.isOverdue(getKeyID(hop), at) })
}

// countCutOffRoute counts a selected route that the router kept on a revoked key while it was stale.
func (c *pathChecker) countCutOffRoute(route *transition.Route) {
	c.findings.CutOffRouteCount++
	for _, peer := range c.peers[c.router.Name] {
		if session := c.sessions[peer.Name]; !peer.Signing && session != nil && session.Established && c.isExported(route, peer) {
			c.findings.LegacyExposedRouteCount++
		}
	}
}

package judge

import (
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/transition"
)

// pathJudge holds the checks that a router's log and its table dump share.
type pathJudge struct {
	*History
	router   *inventory.Node
	verifier *Verifier
	findings *Findings

	// now and prefix are those of the current record.
	now    time.Time
	prefix netip.Prefix

	view       transition.Event
	viewKeys   map[model.KeyID][]byte
	sessions   map[string]*transition.Event
	signingKey model.KeyID
}

func newPathJudge(history *History, router *inventory.Node, verifier *Verifier) pathJudge {
	return pathJudge{
		History: history, router: router, verifier: verifier, findings: &Findings{},
		viewKeys: map[model.KeyID][]byte{}, sessions: map[string]*transition.Event{},
	}
}

func (j *pathJudge) beginRecord(record *transition.Record) {
	j.now, j.prefix = record.Time, netip.Prefix{}
	if record.Kind == transition.KindRoute || record.Kind == transition.KindBest {
		j.prefix = record.Route.Prefix
	}
}

func (j *pathJudge) newViolation(promise Promise) Violation {
	return Violation{Promise: promise, Router: j.router.Name, Prefix: j.prefix, Time: j.now}
}

func (j *pathJudge) addViolation(promise Promise, format string, arguments ...any) {
	j.findings.addViolation(j.newViolation(promise), format, arguments...)
}

func getKeyID(hop transition.Hop) model.KeyID { return model.KeyID{ASN: hop.ASN, SKI: hop.SKI} }

// checkAcceptedRoute applies P1 and P5 to a route that the router accepted.
// getPublicKey returns nil for a key that the route must not use.
func (j *pathJudge) checkAcceptedRoute(route *transition.Route, getPublicKey func(model.KeyID) []byte) {
	if route.State != model.RouteValid && route.State != model.RouteUnsigned {
		return
	}
	j.findings.Counts[P5].Checked++
	if route.State == model.RouteUnsigned {
		return
	}
	j.findings.Counts[P1].Checked++
	peer := j.routers[route.Peer]
	if !j.router.Signing || peer == nil || !peer.Signing {
		j.addViolation(P5, "route from %s is shown as valid, but one end of the session does not sign", route.Peer)
		return
	}
	if peer.ASN != j.router.ASN && (len(route.Hops) == 0 || route.Hops[0].ASN != peer.ASN) {
		j.addViolation(P1, "valid route from %s has no signature of the peer's AS%d", route.Peer, peer.ASN)
		return
	}
	verifies := len(route.Signatures) > 0 && (j.verifier.isSelected(route.Signatures) || j.forgeries[route.Prefix] != nil)
	j.findings.RecordedSignatureCount += len(route.Signatures)
	targetASN := j.router.ASN
	for index, hop := range route.Hops {
		switch publicKey := getPublicKey(getKeyID(hop)); {
		case publicKey == nil:
			j.addViolation(P1, "valid route from %s uses key %s of AS%d, which is not in the router's view", route.Peer, hop.SKI, hop.ASN)
		case hop.PCount == 0:
			j.addViolation(P1, "valid route from %s has a prepend count of 0 at AS%d", route.Peer, hop.ASN)
		case verifies && !j.verifier.verifySignature(publicKey,
			computeDigest(targetASN, route.Hops[index:], route.Signatures[index:], route.Prefix), &route.Signatures[index]):
			j.addViolation(P1, "valid route from %s has a signature of AS%d that does not verify", route.Peer, hop.ASN)
		case !j.signedLinks[asnPair{targetASN, hop.ASN}]:
			j.addViolation(P5, "route from %s is shown as valid, but no signing routers connect AS%d to AS%d", route.Peer, hop.ASN, targetASN)
		default:
			targetASN = hop.ASN
			continue
		}
		return
	}
	if verifies {
		j.findings.VerifiedSignatureCount += len(route.Signatures)
	}
}

// hasSigningOrigin reports whether a signing router of the route's origin network was configured
// with its prefix, or had been sent a request that can announce it.
func (j *logJudge) hasSigningOrigin(route *transition.Route) bool {
	asn, index := j.router.ASN, j.prefixIndex
	if len(route.Hops) > 0 {
		asn = route.Hops[len(route.Hops)-1].ASN
	}
	// A forgery is judged by its signatures.
	if int(index) < len(j.origins.entries) && slices.Contains(j.origins.entries[index].asns, asn) || j.forgeries[route.Prefix] != nil {
		return true
	}
	end := j.now.Add(j.clockSkew)
	return slices.ContainsFunc(j.signers[asn], func(signer *inventory.Node) bool {
		return j.originations[originationKey{signer, j.classes[index]}].overlapsPeriod(time.Time{}, end) || j.commands[signer].overlapsPeriod(time.Time{}, end)
	})
}

// isExported reports whether valley-free policy, route reflection and loop detection let peer hold the router's selected route.
func (j *pathJudge) isExported(route *transition.Route, peer *inventory.Node) bool {
	if peer.ASN == j.router.ASN {
		source := j.routers[route.Peer]
		return source == nil || source.ASN != peer.ASN ||
			source != peer && (slices.Contains(j.reflectors[source], j.router) || slices.Contains(j.reflectors[peer], j.router))
	}
	if slices.ContainsFunc(route.Hops, func(hop transition.Hop) bool { return hop.ASN == peer.ASN }) {
		return false
	}
	return len(route.Hops) == 0 || j.relations[asnPair{j.router.ASN, peer.ASN}] == relationCustomer ||
		j.relations[asnPair{j.router.ASN, route.Hops[0].ASN}] == relationCustomer
}

// findOverdueHop returns the index of a hop whose key was past its purge deadline at the given time, or -1.
func (j *pathJudge) findOverdueHop(route *transition.Route, at time.Time) int {
	return slices.IndexFunc(route.Hops, func(hop transition.Hop) bool { return j.isOverdue(getKeyID(hop), at) })
}

// countCutOffRoute counts a selected route that the router kept on a revoked key while it was stale.
func (j *pathJudge) countCutOffRoute(route *transition.Route) {
	j.findings.CutOffRouteCount++
	for _, peer := range j.peers[j.router.Name] {
		if session := j.sessions[peer.Name]; !peer.Signing && session != nil && session.Established && j.isExported(route, peer) {
			j.findings.LegacyExposedRouteCount++
		}
	}
}

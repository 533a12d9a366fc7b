//go:build blackbox

package blackbox

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// routeLoss sums the periods in which a router had withdrawn a stable prefix.
type routeLoss struct {
	withdrawalCount int
	total, longest  time.Duration
}

// judgeSeam returns the tally of each check of a seam. It orders events by time and not by
// repository serial, because a seam can start a new epoch or replace a CA.
func judgeSeam(r record) (map[string]*tally, routeLoss) {
	j := newJudge(r)
	for _, o := range j.Outcomes {
		j.checkThat(o.Name, o.Holds, o.Time, "%s", o.Detail)
	}
	j.collectKeys()
	j.checkServedKeys()
	j.verifyUpdates()
	j.checkUpdates()
	j.checkSentKeys()
	return j.tallies, j.measureLoss()
}

// collectKeys finds every router certificate of any epoch.
func (j *judge) collectKeys() {
	for _, d := range j.Documents {
		var root rrdpElement
		_ = xml.Unmarshal(d.Body, &root) // A key that is not found here fails the check of its signatures.
		for _, object := range root.Children {
			der, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(object.Content))
			if certificate, err := x509.ParseCertificate(der); err == nil && !certificate.IsCA {
				j.keys[hex.EncodeToString(certificate.SubjectKeyId)] = &routerKey{
					asn: uint32(parseASN(certificate)), publicKey: certificate.PublicKey.(*ecdsa.PublicKey), revokedSerial: neverRevoked,
				}
			}
		}
	}
}

// isRevocationDue reports whether every fresh view must lack the key ski at instant.
func (j *judge) isRevocationDue(ski string, instant time.Time) bool {
	readAt := instant.Add(-2 * j.Cycle)
	return slices.ContainsFunc(j.Claims, func(c claim) bool { return c.Kind == claimRevoked && c.Subject == ski && c.Start.Before(readAt) }) &&
		!slices.ContainsFunc(j.Claims, func(c claim) bool { return c.Kind == claimWritesLost && c.Start.Before(instant) && c.End.After(readAt) })
}

func (j *judge) checkServedKeys() {
	skisByCache := map[string]map[string]bool{}
	for _, t := range j.Transfers {
		if t.Reset {
			skisByCache[t.Cache] = map[string]bool{}
		}
		for _, change := range t.Changes {
			skisByCache[t.Cache][strings.Fields(change.Key)[0]] = change.Announce
		}
		for ski := range j.keys {
			if j.isRevocationDue(ski, t.Start) && j.isRevocationDue(ski, t.End) {
				j.checkThat("P3 no cache serves a key that was reported as revoked", !skisByCache[t.Cache][ski], t.Start, "%s served key %s", t.Cache, ski)
			}
		}
	}
	for _, s := range j.Samples {
		for _, route := range s.Routes {
			if route.State == "valid" {
				j.checkThat("P4 no route is valid two cycles after a revocation", !slices.ContainsFunc(route.Hops, func(h hop) bool {
					return j.isRevocationDue(h.SKI, s.Start) && j.isRevocationDue(h.SKI, s.End)
				}), s.Start, "%s shows %s with %v", s.Router, s.Prefix, route.Hops)
			}
		}
	}
}

// findKeyUses returns, by SKI, the first UPDATE that a router signed with each key.
func (r *record) findKeyUses() map[string]update {
	firstUses := map[string]update{}
	for _, u := range slices.Backward(r.Updates) {
		if len(u.Hops) > 0 {
			firstUses[u.Hops[0].SKI] = u
		}
	}
	return firstUses
}

func (j *judge) checkSentKeys() {
	for _, c := range j.Claims {
		if c.Kind != claimQuarantined {
			continue
		}
		for ski, use := range j.findKeyUses() {
			if use.Observer.Router == c.Subject {
				j.checkThat("a quarantined router gets no key", !c.contains(use.Time), use.Time, "%s signed with key %s", c.Subject, ski)
			}
		}
	}
}

// measureLoss counts withdrawals of stable prefixes. The end of an observer's session is no
// withdrawal, because the router's other peers retain its routes under graceful restart.
func (j *judge) measureLoss() (loss routeLoss) {
	type routeID struct {
		router string
		prefix netip.Prefix
	}
	paths, withdrawnAt := map[routeID][]uint32{}, map[routeID]time.Time{}
	checkRoute := func(id routeID, end time.Time) {
		start, isWithdrawn := withdrawnAt[id]
		if delete(withdrawnAt, id); isWithdrawn {
			loss = routeLoss{loss.withdrawalCount + 1, loss.total + end.Sub(start), max(loss.longest, end.Sub(start))}
		}
		j.checkThat("P2 no route is lost", !isWithdrawn || slices.ContainsFunc(j.Claims, func(c claim) bool {
			return c.Kind == claimLossPermitted && c.contains(start) && c.contains(end) && slices.Contains(paths[id], j.Topology.findRouter(c.Subject).ASN)
		}), start, "%s lacked %s for %s", id.router, id.prefix, end.Sub(start))
	}
	for _, u := range j.Updates {
		id := routeID{u.Observer.Router, u.Prefix}
		switch {
		case u.Observer.ASN != signedObserverASN || j.Topology.Origins[u.Prefix] == 0:
		case u.ASPath != nil:
			checkRoute(id, u.Time)
			paths[id] = u.ASPath
		case withdrawnAt[id].IsZero() && j.Episodes[0].contains(u.Time):
			withdrawnAt[id] = u.Time
		}
	}
	for id := range withdrawnAt {
		checkRoute(id, j.Episodes[0].End)
	}
	return loss
}

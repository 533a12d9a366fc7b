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

// checkCase returns the tally of each check of a fault case. It orders events by time and not by
// repository serial, because a fault case can start a new epoch or replace a CA.
func checkCase(r record) (map[string]*tally, routeLoss) {
	c := newChecker(r)
	for _, o := range c.Outcomes {
		c.checkThat(o.Name, o.Holds, o.Time, "%s", o.Detail)
	}
	c.collectKeys()
	c.checkServedKeys()
	c.verifyUpdates()
	c.checkUpdates()
	c.checkOwnTrees()
	c.checkSentKeys()
	c.checkDowngrades()
	c.checkServedOrigins()
	c.checkSetRequests()
	return c.tallies, c.measureLoss()
}

// collectKeys finds every router certificate of any epoch.
func (c *checker) collectKeys() {
	for _, d := range c.Documents {
		var root rrdpElement
		_ = xml.Unmarshal(d.Body, &root) // A key that is not found here fails the check of its signatures.
		for _, object := range root.Children {
			der, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(object.Content))
			if certificate, err := x509.ParseCertificate(der); err == nil && !certificate.IsCA {
				c.keys[hex.EncodeToString(certificate.SubjectKeyId)] = &routerKey{
					asn: uint32(parseASN(certificate)), publicKey: certificate.PublicKey.(*ecdsa.PublicKey), revokedSerial: neverRevoked,
				}
			}
		}
	}
}

// isRevocationDue reports whether every fresh view must lack the key ski at instant.
func (c *checker) isRevocationDue(ski string, instant time.Time) bool {
	readAt := instant.Add(-2 * c.Cycle)
	return slices.ContainsFunc(c.Claims, func(stated claim) bool {
		return stated.Kind == claimRevoked && stated.Subject == ski && stated.Start.Before(readAt)
	}) &&
		!slices.ContainsFunc(c.Claims, func(stated claim) bool {
			return stated.Kind == claimWritesLost && stated.Start.Before(instant) && stated.End.After(readAt)
		})
}

func (c *checker) checkServedKeys() {
	skisByCache := map[string]map[string]bool{}
	for _, t := range c.Transfers {
		if t.Reset {
			skisByCache[t.Cache] = map[string]bool{}
		}
		for _, change := range t.Changes {
			skisByCache[t.Cache][strings.Fields(change.Key)[0]] = change.Announce
		}
		for ski := range c.keys {
			if c.isRevocationDue(ski, t.Start) && c.isRevocationDue(ski, t.End) {
				c.checkThat("P3 no cache serves a key that was reported as revoked", !skisByCache[t.Cache][ski], t.Start,
					"%s served key %s", t.Cache, ski)
			}
		}
	}
	for _, s := range c.Samples {
		for _, route := range s.Routes {
			if route.State == "valid" || route.State == "retired" {
				c.checkThat("P4 no route is valid two cycles after a revocation", !slices.ContainsFunc(route.Hops, func(h hop) bool {
					return c.isRevocationDue(h.SKI, s.Start) && c.isRevocationDue(h.SKI, s.End)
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

func (c *checker) checkSentKeys() {
	for _, stated := range c.Claims {
		if stated.Kind != claimQuarantined {
			continue
		}
		for ski, use := range c.findKeyUses() {
			if use.Observer.Router == stated.Subject {
				c.checkThat("a quarantined router gets no key", !stated.contains(use.Time), use.Time, "%s signed with key %s",
					stated.Subject, ski)
			}
		}
	}
}

// checkServedOrigins sees a gap between a member's ROAs and their copies even within a period of permitted loss.
func (c *checker) checkServedOrigins() {
	if c.Topology.Origins[coveringPrefix] == 0 {
		return
	}
	countsByCache := map[string]int{}
	for _, t := range c.Transfers {
		if t.Reset {
			countsByCache[t.Cache] = 0
		}
		countsByCache[t.Cache] += t.OriginChange
		if !slices.ContainsFunc(c.Claims, func(stated claim) bool { return stated.Kind == claimOriginsEnded && stated.contains(t.End) }) {
			c.checkThat("every RTR response authorizes a covered member", countsByCache[t.Cache] > 0, t.End,
				"%s has no payload for %s", t.Cache, coveredPrefix)
		}
	}
}

func (c *checker) checkDowngrades() {
	for _, stated := range c.Claims {
		if stated.Kind != claimSigned {
			continue
		}
		for _, u := range c.Updates {
			origin := c.Topology.Origins[u.Prefix]
			if u.Observer.ASN == packedObserverASN && origin != 0 && origin != asnLegacy && stated.contains(u.Time) {
				c.checkThat("P2 a change of format or sets downgrades no route", len(u.Hops) > 0, u.Time, "%v, %s", u.Observer, u.Prefix)
			}
		}
	}
}

// measureLoss counts withdrawals of stable prefixes. The end of an observer's session is no
// withdrawal, because the router's other peers retain its routes under graceful restart.
func (c *checker) measureLoss() (loss routeLoss) {
	type routeID struct {
		router string
		prefix netip.Prefix
	}
	paths := map[routeID][]uint32{}
	withdrawnAt := map[routeID]time.Time{}
	checkRoute := func(id routeID, end time.Time) {
		start, isWithdrawn := withdrawnAt[id]
		delete(withdrawnAt, id)
		if isWithdrawn {
			loss = routeLoss{loss.withdrawalCount + 1, loss.total + end.Sub(start), max(loss.longest, end.Sub(start))}
		}
		c.checkThat("P2 no route is lost", !isWithdrawn || slices.ContainsFunc(c.Claims, func(stated claim) bool {
			return stated.Kind == claimLossPermitted && stated.contains(start) && stated.contains(end) &&
				slices.Contains(paths[id], c.Topology.findRouter(stated.Subject).ASN)
		}), start, "%s lacked %s for %s", id.router, id.prefix, end.Sub(start))
	}
	for _, u := range c.Updates {
		id := routeID{u.Observer.Router, u.Prefix}
		switch {
		case u.Observer.ASN != signedObserverASN || c.Topology.Origins[u.Prefix] == 0:
		case u.ASPath != nil:
			checkRoute(id, u.Time)
			paths[id] = u.ASPath
		case withdrawnAt[id].IsZero() && c.Intervals[0].contains(u.Time):
			withdrawnAt[id] = u.Time
		}
	}
	for id := range withdrawnAt {
		checkRoute(id, c.Intervals[0].End)
	}
	return loss
}

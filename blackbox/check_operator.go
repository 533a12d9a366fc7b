//go:build blackbox

package blackbox

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// isVisibleFrom reports whether every read that started after instant returned at least serial.
func (c *checker) isVisibleFrom(serial int, instant time.Time) bool {
	return !slices.ContainsFunc(c.Reads, func(read repositoryRead) bool { return read.Serial < serial && read.Start.After(instant) })
}

func (c *checker) checkRollovers() {
	firstUses := c.findKeyUses()
	for _, r := range c.Rollovers {
		c.checkThat("rollovers end without an override", !r.TimedOut && !r.GateOverridden, r.Start, "%+v", r)
		if r.Phase != "done" {
			continue
		}
		if key := c.keys[r.NewSKI]; strings.Trim(r.NewSKI, "0") != "" {
			c.checkThat("P3 an acknowledged publication is in every later read",
				key != nil && c.isVisibleFrom(key.publishedSerial, r.PublishedAt), r.Start, "%+v", r)
		}
		if key := c.keys[r.OldSKI]; strings.Trim(r.OldSKI, "0") != "" {
			c.checkThat("P3 an acknowledged revocation is in every later read",
				key != nil && c.isVisibleFrom(key.revokedSerial, r.RevokedAt), r.Start, "%+v", r)
			if key != nil && c.findInterval(r.Start).Reachable {
				c.checkThat("P4 done means that fresh routers have the revocation", !slices.ContainsFunc(c.Samples, func(s sample) bool {
					return s.View.Serial < key.revokedSerial && s.View.State == "fresh" && s.Start.After(r.End) &&
						s.End.Before(c.findInterval(r.Start).End)
				}), r.End, "%+v", r)
			}
		}
		if !r.Emergency {
			continue
		}
		for ski, use := range firstUses {
			if key := c.keys[ski]; key != nil && use.Observer.Router == r.Router && use.Time.Before(r.Start) {
				c.checkThat("an emergency revokes every earlier key",
					c.isSuperseded(key.revokedSerial-1, r.End) || c.isVisibleFrom(key.revokedSerial, r.End),
					r.End, "key %s outlived %+v", ski, r)
			}
		}
		if c.findInterval(r.Start).Name == "emergencies" {
			c.checkThat("an emergency revokes within 0.6 cycle", r.RevokedAt.Sub(r.RequestedAt) <= c.Cycle*6/10+deliveryAllowance, r.Start,
				"%+v", r)
			c.checkThat("an emergency takes at most 2.6 cycles", r.TotalSeconds <= (c.Cycle*26/10+deliveryAllowance).Seconds(), r.Start,
				"%+v", r)
		}
	}
}

func (c *checker) checkSamples() {
	previousSamples := map[string]sample{}
	for _, s := range c.Samples {
		e := c.findInterval(s.Start)
		r := c.Topology.findRouter(s.Router)
		previous := previousSamples[s.Router]
		previousSamples[s.Router] = s
		if r.Signing {
			c.checkView(s, previous, e)
		}
		for _, route := range s.Routes {
			c.checkShownRoute(s, route, r)
		}
		for index, peer := range s.Peers {
			if !e.Lossless || !e.contains(s.End) || peer.Name == fmt.Sprint("as", senderASN) {
				continue
			}
			c.checkThat("P2 no route is marked invalid",
				peer.Received.Invalid == 0 || peer.Received.Invalid <= c.countRevokedInjections(s, peer.Name),
				s.Start, "%s: %+v", s.Router, peer)
			if e.contains(previous.Start) && e.RestartedRouter != s.Router && e.RestartedRouter != peer.Name {
				c.checkThat("P2 no session is reset", peer.EstablishedCount == previous.Peers[index].EstablishedCount, s.Start, "%s: %+v",
					s.Router, peer)
			}
		}
	}
}

// countRevokedInjections returns how many injected routes the sampled router must mark invalid
// while its peer, whose view was older, may not have withdrawn them.
func (c *checker) countRevokedInjections(s sample, peerName string) (count int) {
	retainedAt := s.Start
	if e := c.findInterval(s.Start); e.RestartedRouter == peerName {
		// Graceful restart retains what the peer had sent when its sessions ended, beside what it has sent since.
		for _, u := range c.Updates {
			if !u.Prefix.IsValid() && u.Observer.Router == peerName && e.contains(u.Time) && u.Time.Before(retainedAt) {
				retainedAt = u.Time
			}
		}
	}
	peerSerials := map[time.Time]int{retainedAt: 0, s.Start: 0}
	for sentAt := range peerSerials {
		for _, other := range c.Samples {
			if other.Router == peerName && other.End.Add(deliveryAllowance).Before(sentAt) {
				peerSerials[sentAt] = other.View.Serial
			}
		}
	}
	for _, route := range c.Injections {
		key := c.keys[route.OriginSKI]
		mayBeSent := func(sentAt time.Time) bool {
			return route.Time.Before(sentAt.Add(s.End.Sub(s.Start))) && key.revokedSerial > peerSerials[sentAt]
		}
		if key != nil && (route.Mutation == "" || route.Replaces) && (mayBeSent(retainedAt) || mayBeSent(s.Start)) &&
			c.mayHaveRevocationRecord(key, s.End) {
			count++
		}
	}
	return count
}

func (c *checker) checkView(s, previous sample, e faultInterval) {
	checkThat := func(name string, holds bool) {
		c.checkThat(name, holds, s.Start, "%s has view %+v after %+v", s.Router, s.View, previous.View)
	}
	if e.Reachable && e.contains(s.End) {
		checkThat("P4 a reachable router stays fresh", s.View.State == "fresh")
	}
	if s.CrashCount == previous.CrashCount && s.CrashCount%2 == 0 {
		checkThat("a view never moves back", s.View.Serial >= previous.View.Serial)
	}
	age := time.Duration(s.View.AgeSeconds * float64(time.Second))
	if s.View.Serial > 0 {
		checkThat("P4 a view is no older than it claims", !c.isSuperseded(s.View.Serial, s.Start.Add(-age)))
	}
	if c.isSuperseded(s.View.Serial, s.Start.Add(-2*c.Cycle)) || age > 2*c.Cycle+s.End.Sub(s.Start) {
		checkThat("P4 a view that is two cycles old is flagged", s.View.State != "fresh")
	}
}

func (c *checker) checkShownRoute(s sample, route shownRoute, r *router) {
	checkThat := func(name string, holds bool) {
		c.checkThat(name, holds, s.Start, "%s shows %s from %s as %s under view %+v", s.Router, s.Prefix, route.Peer, route.State, s.View)
	}
	isSigned := route.State == "valid" || route.State == "stale" || route.State == "retired"
	if forgery := c.injected[s.Prefix]; forgery.Mutation != "" && !forgery.Replaces {
		checkThat("P1 a forgery is never shown as usable",
			!isSigned && (forgery.Mutation == stripSignatures || !route.Best && route.State != "unsigned"))
	}
	if c.Topology.Origins[s.Prefix] != 0 && c.findInterval(s.Start).Lossless {
		checkThat("P2 no route is marked invalid", route.State != "invalid")
	}
	if !isSigned {
		return
	}
	c.checkSignedPath("shown", r, r.ASN, update{Time: s.End, Prefix: s.Prefix, Hops: route.Hops, Set: newPrefixSet(route.PrefixSet...)})
	for _, h := range route.Hops {
		if key := c.keys[h.SKI]; key != nil {
			checkThat("P1 a valid route has no key that its view revokes", route.State == "retired" || key.revokedSerial > s.View.Serial)
			checkThat("P4 no route is valid two cycles after a revocation",
				route.State == "stale" || !c.isSuperseded(key.revokedSerial-1, s.Start.Add(-2*c.Cycle)))
		}
	}
}

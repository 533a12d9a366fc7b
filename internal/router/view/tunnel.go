package view

import (
	"context"
	"net"
	"slices"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// This file has the session that a router with only standard caches keeps with a Pathseal cache, through its CA.
//
// The configuration does not name that cache, so its data never becomes the view: it can neither add nor remove a key or a ROA.
// It takes the router's reports, sends it probes, and confirms a key that a standard cache has withdrawn and announced again.
// It also tells the router which keys of its peers are about to expire, as at the deadline of an order.

// Tunnel provides the connections that the router's CA opens. cachetunnel.Endpoint documents the methods.
type Tunnel interface {
	Accept(context.Context) (net.Conn, error)
	CloseConnection()
}

// tunnelSession is an rtr.Handler. Client.mutex protects probes and expiries.
type tunnelSession struct {
	owner     *Client
	rtrClient *rtr.Client
	probes    []api.Probe
	expiries  tunnelExpiries
	// The remaining fields belong to the goroutine of run.
	accept             func() (net.Conn, error)
	isSynchronized     bool
	appliedTrustUpdate []byte
}

func newTunnelSession(owner *Client) *tunnelSession {
	s := &tunnelSession{owner: owner}
	s.rtrClient = rtr.NewClient(rtr.ClientOptions{Credentials: owner.options.Credentials, Cycle: owner.options.Cycle, Handler: s,
		DialRelay: func() (net.Conn, error) { return s.accept() }})
	s.rtrClient.SetDirectTimeout(true)
	return s
}

func (s *tunnelSession) run(ctx context.Context) {
	s.accept = func() (net.Conn, error) { return s.owner.options.Tunnel.Accept(ctx) }
	if s.owner.options.Credentials != nil {
		s.rtrClient.Run(ctx)
	}
}

// NeedsTunnel reports whether the router validates paths and has only standard caches.
func (c *Client) NeedsTunnel() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.needsTunnel()
}

func (c *Client) needsTunnel() bool { return c.options.NeedsKeys && !c.selector.hasAttestedSource() }

// VerifyAttestation implements rtr.Handler.
func (s *tunnelSession) VerifyAttestation(attestation model.Attestation) error {
	return s.owner.verifier.verifyAttestation(attestation)
}

// HandleUpdate implements rtr.Handler.
func (s *tunnelSession) HandleUpdate(update *rtr.Update) {
	c := s.owner
	if !s.isSynchronized {
		c.options.Logger.Info("cache tunnel synchronized", "cache", s.rtrClient.GetServer())
	}
	s.isSynchronized = true
	c.mutex.Lock()
	c.selector.shareMemory(update)
	c.selector.setConfirmation(update, ReadClocks())
	c.updateView()
	s.expiries = s.expiries.applyUpdate(update, c.selector.view, c.selector.cycle, ReadClocks())
	isCurrent := c.needsTunnel() && clock.Now()-update.ReadAt < c.selector.cycle.MaxExpectedViewAge()
	c.mutex.Unlock()
	s.appliedTrustUpdate = c.applyTrustUpdate(update, s.appliedTrustUpdate, s.rtrClient.GetServer().String())
	if !isCurrent {
		c.options.Tunnel.CloseConnection() // A cache that does not reach the repository forwards no report. The CA chooses again.
	}
}

// HandleProbes implements rtr.Handler.
func (s *tunnelSession) HandleProbes(probes []api.Probe) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.probes = probes
	s.owner.updateProbes()
}

// HandleError implements rtr.Handler.
func (s *tunnelSession) HandleError(err error, connected bool) {
	if s.isSynchronized {
		s.owner.options.Logger.Warn("cache tunnel failed", "cache", s.rtrClient.GetServer(), "error", err)
	}
	s.isSynchronized = false
	if connected {
		s.owner.options.Tunnel.CloseConnection() // The cache has no data.
	}
	s.HandleProbes(nil)
}

// tunnelExpiries is what the tunnel has said about the expiry of keys. It is immutable.
type tunnelExpiries struct {
	latest *View
	// ended lists the keys that have left latest while they were expiring, and that the standard cache still has.
	ended []model.KeyID
}

func (e tunnelExpiries) applyUpdate(update *rtr.Update, current *View, cycle model.Cycle, now Instant) tunnelExpiries {
	next := tunnelExpiries{&View{Keys: update.Keys, ReadAt: update.ReadAt}, slices.Clone(e.ended)}
	if e.latest.ComputeFreshTime(cycle, now.Boot) > 0 {
		for _, id := range update.Keys.ListChangedIDs(e.latest.Keys) {
			if slices.ContainsFunc(e.latest.FindKeys(id), func(key Key) bool { return isCertificateExpiring(&key, cycle, now) }) {
				next.ended = append(next.ended, id)
			}
		}
	}
	next.ended = slices.DeleteFunc(next.ended, func(id model.KeyID) bool { return next.latest.hasKey(id) || !current.hasKey(id) })
	return next
}

func (e tunnelExpiries) listKeys(asn uint32, cycle model.Cycle, now Instant) []model.KeyID {
	ids := e.latest.ListExpiringKeys(asn, cycle, now)
	for _, id := range e.ended {
		if id.ASN == asn {
			ids = append(ids, id)
		}
	}
	return ids
}

// ListTunnelExpiringKeys stands in for View.ListExpiringKeys at a router that has only standard caches, which state no expiry.
func (c *Client) ListTunnelExpiringKeys(asn uint32) []model.KeyID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.needsTunnel() {
		return nil
	}
	return c.tunnelSession.expiries.listKeys(asn, c.selector.cycle, ReadClocks())
}

// setConfirmation must be followed by updateView.
func (s *selector) setConfirmation(update *rtr.Update, now Instant) {
	if !update.Extended || update.Version < minConfirmingVersion {
		return
	}
	for _, candidate := range s.sources {
		candidate.confirmation = update
	}
	if s.withholdsKeys() {
		s.adoptSource(s.selected, now)
	}
}

// minConfirmingVersion is the RTR version of a cache that has the revocation records. One of release 0.3.0 may list a revoked key.
const minConfirmingVersion = 2

// withholdsKeys reports whether the view lacks keys that its standard cache lists.
func (s *selector) withholdsKeys() bool {
	return s.view != nil && !s.view.Attested && !s.view.Expired && !s.isOrphaned() && s.selected.update == s.adopted &&
		s.view.Keys.Len() < s.adopted.Keys.Len()
}

// awaitsConfirmation reports whether a later read of the repository could restore a key.
func (s *selector) awaitsConfirmation() bool {
	return s.withholdsKeys() && (s.selected.confirmation == nil || s.selected.confirmation.ReadAt < s.selected.keysSince)
}

// isConfirmed reports whether the repository had the withdrawn key, unrevoked, after this standard cache delivered its current keys.
// A recovery can lose a revocation, so the epoch must be that of the withdrawal, if that is known.
func (h *standardHistory) isConfirmed(entry withdrawal) bool {
	update := h.confirmation
	return update != nil && update.ReadAt >= max(h.keysSince, entry.observedAt) && update.Keys.HasID(entry.KeyID) &&
		!slices.Contains(update.DegradedASNs, entry.ASN) && (entry.Epoch == 0 || entry.Epoch == update.Attestation.Position.Epoch)
}

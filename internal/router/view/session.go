package view

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// cacheSession is the rtr.Handler of a direct or a relayed session with a configured cache. Client.mutex protects its mutable fields.
type cacheSession struct {
	*source
	owner     *Client
	config    sessionConfig
	rtrClient *rtr.Client
	// configuredIdentity is the result of CacheConfig.getIdentity.
	configuredIdentity identity.Identity
	cancel             context.CancelFunc // nil until Run has started the session
	connected          bool
	lastError          string
	probes             []api.Probe
	// latest is the session's own data, or nil since its latest failure.
	latest *rtr.Update
	// relayed is the relayed session of a direct one, if any, and direct the reverse. relayPeer names the peer of the latest attempt.
	relayed, direct *cacheSession
	relayPeer       string
	// The remaining fields belong to the goroutine of rtrClient.
	appliedTrustUpdate []byte
	receivedRecords    []*revocation.Record
	receivedCursor     *revocation.Cursor
	receivedClock      clock.Remote
}

// sessionConfig identifies a session across reloads.
type sessionConfig struct {
	CacheConfig
	isROASource bool
}

func newCacheSession(owner *Client, config sessionConfig) *cacheSession {
	session := &cacheSession{source: &source{}, owner: owner, config: config, configuredIdentity: config.getIdentity()}
	session.address = config.Address
	session.isROASource = config.isROASource
	session.isPlainTCP = config.Transport == TransportTCP
	options := session.createClientOptions()
	options.Identity, options.OnOverdueChange = session.configuredIdentity, owner.notifySupervisor
	session.rtrClient = rtr.NewClient(options)
	session.rtrClient.SetReport(owner.report)
	return session
}

func (s *cacheSession) createClientOptions() rtr.ClientOptions {
	return rtr.ClientOptions{Address: s.address, PlainTCP: s.isPlainTCP, ROAOnly: s.isROASource,
		Credentials: s.owner.options.Credentials, Cycle: s.owner.options.Cycle, Handler: s, Revocations: s, Batches: s}
}

// VerifyAttestation implements rtr.Handler.
func (s *cacheSession) VerifyAttestation(attestation model.Attestation) error {
	return s.owner.verifier.verifyAttestation(attestation)
}

// HandleUpdate implements rtr.Handler.
func (s *cacheSession) HandleUpdate(update *rtr.Update) {
	// The view comes first, since the trust update may revoke this cache.
	s.storeUpdate(update)
	s.appliedTrustUpdate = s.owner.applyTrustUpdate(update, s.appliedTrustUpdate, s.config.Address)
}

// applyTrustUpdate returns the session's next value of applied, the last trust update that it has applied.
func (c *Client) applyTrustUpdate(update *rtr.Update, applied []byte, cacheName string) []byte {
	if len(update.TrustUpdate) == 0 || bytes.Equal(update.TrustUpdate, applied) {
		return applied
	}
	if err := c.options.Credentials.ApplyTrustUpdate(update.TrustUpdate); err != nil {
		c.options.Logger.Warn("trust update failed", "cache", cacheName, "error", err)
		return applied
	}
	return update.TrustUpdate
}

func (s *cacheSession) storeUpdate(update *rtr.Update) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.owner.selector.shareMemory(update)
	if s.latest == nil {
		s.owner.options.Logger.Info("cache synchronized", "cache", s.config.Address, "attested", update.Extended, "relay", s.relayPeer)
	}
	s.storeRecords()
	s.setUpdate(update)
	s.owner.relay.heardAt = clock.Now()
	s.connected = true
	s.lastError = ""
	s.hasFailed, s.isShutDown = false, false
	s.owner.updateView()
	if view := s.owner.selector.view; update.Extended && (view == nil || !view.Attested) {
		s.rtrClient.RequestRefresh() // The cache's latest read is too early to become the view.
	}
}

// HandleProbes implements rtr.Handler.
func (s *cacheSession) HandleProbes(probes []api.Probe) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.probes = probes
	s.owner.relay.heardAt = clock.Now()
	s.owner.updateProbes()
}

// HandleError implements rtr.Handler.
func (s *cacheSession) HandleError(err error, connected bool) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if s.lastError == "" {
		s.owner.options.Logger.Warn("cache unavailable", "cache", s.config.Address, "relay", s.relayPeer, "error", err)
	}
	s.storeRecords()
	s.setUpdate(nil)
	s.connected = connected
	s.lastError = err.Error()
	s.hasFailed = true
	s.isShutDown = s.isShutDown || s.isPlainTCP && rtr.IsCacheShutdown(err)
	if !connected {
		s.probes = nil
		s.owner.updateProbes()
	}
	s.owner.updateView()
}

// attestationVerifier verifies each position once, whichever cache delivers it first.
type attestationVerifier struct {
	credentials *identity.Credentials

	mutex   sync.Mutex
	highest *model.Position
}

func (v *attestationVerifier) verifyAttestation(attestation model.Attestation) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.highest != nil && attestation.Position.Epoch == v.highest.Epoch && attestation.Position.Serial <= v.highest.Serial {
		return nil // The repository is already proven to have reached this position.
	}
	signer, err := v.credentials.Verify(attestation.Position.AppendSignedBytes(nil), attestation.Signature, attestation.Chain)
	if err != nil {
		return err
	}
	if !signer.IsFederation() || signer.Role != identity.RoleRepo {
		return fmt.Errorf("signer %s is not a repository replica", signer)
	}
	if v.highest == nil || attestation.Position.Compare(*v.highest) > 0 {
		v.highest = new(attestation.Position)
	}
	return nil
}

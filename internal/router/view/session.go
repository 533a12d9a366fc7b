package view

import (
	"context"
	"fmt"
	"sync"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// cacheSession is the rtr.Handler of one configured cache. Client.mutex protects its mutable fields.
type cacheSession struct {
	source
	owner     *Client
	config    CacheConfig
	rtrClient *rtr.Client
	cancel    context.CancelFunc // nil until Run has started the session
	connected bool
	lastError string
	probes    []api.Probe
}

func newCacheSession(owner *Client, config CacheConfig) *cacheSession {
	session := &cacheSession{owner: owner, config: config}
	session.rtrClient = rtr.NewClient(rtr.ClientOptions{Address: config.Address, PlainTCP: config.Transport == TransportTCP,
		Credentials: owner.options.Credentials, Cycle: owner.options.Cycle, Handler: session})
	session.rtrClient.SetReport(owner.report)
	return session
}

// VerifyAttestation implements rtr.Handler.
func (s *cacheSession) VerifyAttestation(attestation model.Attestation) error {
	return s.owner.verifier.verifyAttestation(attestation)
}

// HandleUpdate implements rtr.Handler.
func (s *cacheSession) HandleUpdate(update *rtr.Update) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	// Caches that agree share one table.
	if view := s.owner.selector.view; view != nil && update.ROAs.Equal(view.ROAs) {
		update.ROAs = view.ROAs
	}
	if s.update == nil {
		s.owner.options.Logger.Info("cache synchronized", "cache", s.config.Address, "attested", update.Extended)
	}
	s.update, s.connected, s.lastError = update, true, ""
	s.owner.updateView()
}

// HandleProbes implements rtr.Handler.
func (s *cacheSession) HandleProbes(probes []api.Probe) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.probes = probes
	s.owner.updateProbes()
}

// HandleError implements rtr.Handler.
func (s *cacheSession) HandleError(err error, connected bool) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if s.lastError == "" {
		s.owner.options.Logger.Warn("cache unavailable", "cache", s.config.Address, "error", err)
	}
	s.update, s.connected, s.lastError = nil, connected, err.Error()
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

package ca

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/rpki"
)

// GetTLSIssuer returns the TLS authority of the CA's network.
func (n *Node) GetTLSIssuer() tlsauthority.Issuer {
	return tlsauthority.Issuer{Directory: filepath.Dir(n.Settings.KeyFile.String()), ReadTrust: n.Repository.ReadTrust}
}

// OpenTLSService registers the handlers of an active CA's service. The role must run it as a task.
func (n *Node) OpenTLSService(log tlsauthority.Log) *tlsauthority.Service {
	service := &tlsauthority.Service{
		Issuer: n.GetTLSIssuer(), Daemon: n.Daemon, Repository: n.Repository, Log: log, Cycle: n.Settings.Cycle.Duration(),
		IsHosted: n.IsHosted(), RevocationPending: n.tlsRevocationPending,
	}
	service.RegisterHandlers()
	return service
}

// sendOwnRenewal takes the path of every other node, unless the CA's certificate has expired, which stops the CA that would answer.
func (n *Node) sendOwnRenewal(ctx context.Context, request identity.RenewalRequest) (api.RenewalAnswer, error) {
	credentials := n.Daemon.Credentials
	if !credentials.GetSchedule().IsExpired() {
		return renewal.SendToServers(credentials, n.Settings.Repository)(ctx, request)
	}
	client := renewal.NewAnonymousClient(credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	issuer := n.GetTLSIssuer()
	issuer.ReadTrust = func(ctx context.Context) (api.Trust, error) {
		replicas := failover.NewGroup(n.Settings.Repository, n.Settings.Cycle.Duration())
		return failover.Call(ctx, replicas, 0, func(ctx context.Context, attempt failover.Attempt) (trust api.Trust, err error) {
			err = client.Get(ctx, attempt.BaseURL+api.PathTrust, &trust)
			return trust, err
		})
	}
	return issuer.RenewOwnCertificate(ctx, credentials, request)
}

// renewMembership keeps this host's copy of the member's TLS authority current, and the member's resource certificate.
func (n *Node) renewMembership(ctx context.Context) error {
	if n.Settings.TrustAnchor {
		return nil
	}
	membership := tlsauthority.Membership{
		Directory: n.GetTLSIssuer().Directory, GetResourceExpiry: func() time.Time { return n.keys.getPublished().NotAfter },
	}
	if !n.IsHosted() { // A hosted CA gets its credentials from the authority.
		var following sync.WaitGroup
		defer following.Wait()
		following.Go(func() { tlsauthority.FollowRoot(ctx, n.Daemon, membership.Directory) })
	}
	return membership.Run(ctx, n.Daemon, n.Settings.Repository)
}

// getPublished returns the latest known certificate of the CA's current key.
func (r *keyRing) getPublished() *rpki.Certificate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.state.certified) > 0 {
		return r.state.certified[0]
	}
	return r.stored.Certificate
}

// saveRenewedCertificate replaces a member's certificate_file with its published renewal, with which the next start begins.
func (r *keyRing) saveRenewedCertificate() error {
	r.mutex.Lock()
	stored, path, published := r.stored, r.certificatePath, r.state.findCertified(r.stored.Certificate.SKI)
	r.mutex.Unlock()
	if r.settings.TrustAnchor || published == nil || !published.NotAfter.After(stored.Certificate.NotAfter) {
		return nil
	}
	err := r.writer.RunWrite(path, func() error {
		// The operator may have installed a later certificate, or the files of a new enrolment.
		file, err := LoadPEMFile(path, ParseCertificatePEM)
		if err != nil || file.SKI != published.SKI || !published.NotAfter.After(file.NotAfter) {
			return err
		}
		return WriteCertificate(path, published)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && r.stored == stored {
		r.stored = NewIssuer(stored.Key, published)
	}
	return err
}

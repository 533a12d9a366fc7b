package tlsauthority

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// HandleRevocation serves api.PathTLSRevocations.
func (s *Service) HandleRevocation(request *http.Request, revocation api.TLSRevocation) (result api.TLSRevocationResult, err error) {
	holder := identity.Identity{ASN: s.Daemon.Credentials.Identity().ASN, Role: revocation.Role, Name: revocation.Name}
	if err := holder.Validate(); err != nil {
		return result, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	httpapi.DescribeWrite(request, "identity", holder.String())
	if holder.Role == identity.RoleCA {
		return result, httpapi.Errorf(http.StatusForbidden, "the credentials of a CA are revoked only in its authority directory")
	}
	known, err := s.loadKnownAuthority()
	if err != nil {
		return result, err
	}
	result.IsRecorded = s.hasRecord(known, holder)
	if err := known.CheckIssuanceQuota(holder); err != nil && !result.IsRecorded {
		return result, httpapi.Errorf(http.StatusBadRequest, "%s has no certificate, and %w", holder, err)
	}
	return result, s.applyRevocation(request.Context(), func(authority *identity.Authority) error {
		inventory, _ := s.Log.GetInventory()
		return revokeHolder(authority, holder, inventory)
	})
}

// revokeHolder also covers the certificates in inventory that a host with a later clock has issued.
func revokeHolder(authority *identity.Authority, holder identity.Identity, inventory identity.Inventory) error {
	err := authority.RevokeLeaves(holder.Role, holder.Name)
	for _, record := range inventory {
		if err == nil && record.Identity == holder && !authority.SelectRevoked()(record) {
			err = authority.RevokeLeavesUntil(holder, record.IssuedAt)
		}
	}
	return err
}

func (s *Service) hasRecord(authority *identity.Authority, holder identity.Identity) bool {
	inventory, _ := s.Log.GetInventory()
	_, isRecorded := authority.FindLeafRecord(holder)
	return isRecorded || slices.ContainsFunc(inventory, func(record identity.CertificateRecord) bool { return record.Identity == holder })
}

// RevokeEarlierLeaves revokes the certificates that the holder of chainPEM got before it, which had identity.LeafRequest.SupersedesEarlier.
func (s *Service) RevokeEarlierLeaves(ctx context.Context, chainPEM []byte) error {
	record, err := identity.DescribeChain(chainPEM)
	if err != nil {
		return err
	}
	return s.applyRevocation(ctx, func(authority *identity.Authority) error {
		return authority.RevokeLeavesUntil(record.Identity, record.IssuedAt.Add(-time.Second))
	})
}

// RefreshRevocations gives the daemon's credentials every revocation that the repository has acknowledged.
func (s *Service) RefreshRevocations(ctx context.Context) error {
	trust, err := s.readTrust(ctx)
	if err != nil {
		return err
	}
	return s.Daemon.Credentials.ApplyTrustUpdate(trust.TLSUpdate)
}

// applyRevocation calls revoke within Update, and returns once the repository has the result.
// If the directory cannot be written, it calls revoke on a copy: the repository returns the revocation to every host.
func (s *Service) applyRevocation(ctx context.Context, revoke func(*identity.Authority) error) error {
	var stored *identity.Authority
	storeErr := UpdateWithTimeout(ctx, s.Directory, durable.WriteTimeout, func(authority *identity.Authority) error {
		stored = authority
		if err := authority.ImportRevocations(s.Daemon.Credentials.GetTrustUpdate()); err != nil {
			return err
		}
		return revoke(authority)
	})
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	if storeErr != nil {
		s.Daemon.Logger.Warn("the TLS revocation is not recorded in the authority directory", "error", storeErr)
		return s.publishUnstoredRevocation(ctx, revoke)
	}
	if err := s.publishRevocations(ctx, stored); err != nil {
		notify.Send(s.RevocationPending)
		return httpapi.Errorf(http.StatusServiceUnavailable, "the revocation is recorded but not confirmed; repeat it: %w", err)
	}
	return nil
}

func (s *Service) publishUnstoredRevocation(ctx context.Context, revoke func(*identity.Authority) error) error {
	authority, err := s.loadKnownAuthority()
	if err != nil {
		return err
	} else if err := revoke(authority); err != nil {
		return err
	} else if err := s.publishRevocations(ctx, authority); err != nil {
		return httpapi.Errorf(http.StatusServiceUnavailable, "the revocation is neither recorded nor confirmed; repeat it: %w", err)
	}
	return nil
}

func (s *Service) publishRevocations(ctx context.Context, authority *identity.Authority) error {
	if err := s.Repository.AddTrust(ctx, api.Trust{TLSUpdate: authority.ExportTrustUpdate()}); err != nil {
		return err
	}
	trust, err := s.ReadTrust(ctx)
	if err != nil {
		return err
	} else if !authority.IsPublishedIn(trust.TLSUpdate) {
		return errors.New("the repository has skipped it")
	}
	return s.Daemon.Credentials.ApplyTrustUpdate(trust.TLSUpdate)
}

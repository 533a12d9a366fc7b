package tlsauthority

import (
	"context"
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// Chain is the public part of a holder's credentials.
type Chain struct {
	// CertificatePEM is the content of cert_file, and RootPEM that of ca_file.
	CertificatePEM []byte `json:"certificate_pem"`
	RootPEM        []byte `json:"root_pem"`
}

// Issuer is the TLS authority of a running CA. It holds no state, and is safe for concurrent use.
type Issuer struct {
	// Directory is the authority directory.
	Directory string
	// ReadTrust is a quorum-confirmed read of the repository's revocations, which a restored directory lacks.
	ReadTrust func(context.Context) (api.Trust, error)
}

func (i Issuer) readTrust(ctx context.Context) (api.Trust, error) {
	trust, err := i.ReadTrust(ctx)
	if err != nil {
		err = httpapi.Errorf(http.StatusServiceUnavailable, "the repository's TLS revocations cannot be read: %w", err)
	}
	return trust, err
}

// loadConfirmedAuthority returns the authority with every revocation that the repository has acknowledged.
func (i Issuer) loadConfirmedAuthority(ctx context.Context) (*identity.Authority, error) {
	trust, err := i.readTrust(ctx)
	if err != nil {
		return nil, err
	}
	authority, err := loadAuthority(i.Directory, trust.TLSUpdate)
	if err != nil {
		return nil, err
	}
	return authority, authority.CheckRootNotRetired(trust.TLSUpdate)
}

// IssueCertificate certifies request.PublicKey, and records the certificate in the directory. The caller must have
// authorized the request. No earlier revocation of the identity covers the result, and every later one does.
func (i Issuer) IssueCertificate(ctx context.Context, request identity.LeafRequest) (chain Chain, err error) {
	trust, err := i.readTrust(ctx)
	if err != nil {
		return chain, err
	}
	err = Update(ctx, i.Directory, func(authority *identity.Authority) error {
		if err := authority.ImportRevocations(trust.TLSUpdate); err != nil {
			return err
		}
		if err := authority.CheckRootNotRetired(trust.TLSUpdate); err != nil {
			return err
		}
		holder := identity.Identity{ASN: authority.ASN(), Role: request.Role, Name: request.Name}
		if err := authority.CheckStrictIssuanceQuota(holder); err != nil {
			return &config.InputError{Err: err}
		}
		chain.CertificatePEM, err = CertifyKey(i.Directory, authority, request)
		chain.RootPEM = authority.RootPEM()
		return err
	})
	return chain, err
}

// CertifyKey issues and records a certificate chain within a call of Update on directory.
func CertifyKey(directory string, authority *identity.Authority, request identity.LeafRequest) ([]byte, error) {
	holder := identity.Identity{ASN: authority.ASN(), Role: request.Role, Name: request.Name}
	if len(request.Hosts) > 0 && !holder.IsFederation() {
		return nil, config.InputErrorf("only the federation can certify host names and addresses")
	}
	if err := VisitTrustFiles(directory, authority.CheckRootNotRetired); err != nil {
		return nil, err
	}
	if len(request.Hosts) == 0 {
		request.Hosts, _ = authority.FindLeafRecord(holder)
	}
	if err := authority.CheckIssuanceQuota(holder); err != nil {
		return nil, &config.InputError{Err: err}
	}
	chainPEM, err := authority.SignLeaf(request)
	if err != nil {
		return nil, fmt.Errorf("certify %s %q: %w", request.Role, request.Name, err)
	}
	return chainPEM, authority.RecordCertificate(chainPEM)
}

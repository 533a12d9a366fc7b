package identity

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// A renewal is a copy of a certificate with another serial number and a later expiry. It keeps the key, so it holds no secret,
// and the issue time, so a subject entry that covers a certificate covers all its renewals, whichever host has issued them.

const (
	// maxRenewedLeafLifetime ends a renewal before a member's CRL drops the entry that covers it,
	// even if that entry reached the repository up to half a year late.
	maxRenewedLeafLifetime = 180 * 24 * time.Hour
	maxExpiryWarningPeriod = 30 * 24 * time.Hour
)

// getRenewalLifetime returns the lifetime of the renewals of certificate.
func getRenewalLifetime(certificate *x509.Certificate) time.Duration {
	if certificate.IsCA {
		return cmp.Or(GetTerms(certificate).Lifetime, memberLifetime)
	}
	return GetTerms(certificate).getRenewedLeafLifetime()
}

func (t Terms) getRenewedLeafLifetime() time.Duration {
	return min(cmp.Or(t.Lifetime, leafLifetime), maxRenewedLeafLifetime)
}

// Schedule holds the times at which a certificate needs attention.
type Schedule struct {
	ExpiresAt time.Time
	// Lifetime is that of a renewal.
	Lifetime  time.Duration
	NoRenewal bool
	// IsIssuer means that the certificate limits the expiry of others, so that it must be renewed before them.
	IsIssuer bool
}

func newSchedule(chain ...*x509.Certificate) Schedule {
	schedule := Schedule{findExpiry(chain), getRenewalLifetime(chain[0]), GetTerms(chain[0]).NoRenewal, chain[0].IsCA}
	if len(chain) > 1 { // No renewal outlasts the member's authority.
		schedule.Lifetime = min(schedule.Lifetime, getRenewalLifetime(chain[1]))
	}
	return schedule
}

// GetRenewalTime returns the time from which two thirds of Lifetime remain, or three quarters of an issuer's.
func (s Schedule) GetRenewalTime() time.Time {
	if s.IsIssuer {
		return s.ExpiresAt.Add(-s.Lifetime / 4 * 3)
	}
	return s.ExpiresAt.Add(-s.Lifetime / 3 * 2)
}

// MayExtend reports whether a CA extends the certificate at now. It does so a little early, for a holder whose clock is ahead.
func (s Schedule) MayExtend(now time.Time) bool { return s.GetRenewalTime().Sub(now) < s.Lifetime/12 }

// IsDue reports whether the certificate should be renewed now.
func (s Schedule) IsDue() bool { return !s.NoRenewal && !time.Now().Before(s.GetRenewalTime()) }

// IsExpiring reports whether at most a sixth of Lifetime, and at most 30 days, remain.
func (s Schedule) IsExpiring() bool {
	return time.Until(s.ExpiresAt) < min(s.Lifetime/6, maxExpiryWarningPeriod)
}

// IsExpired reports whether peers refuse the certificate for its age.
func (s Schedule) IsExpired() bool { return time.Now().After(s.ExpiresAt) }

// MaxRenewalBytes limits the JSON of a RenewalRequest or of its answer, which need about 2 KiB.
const MaxRenewalBytes = 16 << 10

// RenewalRequest proves the possession of a certificate's key. It needs no authenticated connection, so any node can relay it.
type RenewalRequest struct {
	// Chain is the DER of a leaf's chain, or of a member's authority alone.
	Chain       [][]byte  `json:"chain"`
	RequestedAt time.Time `json:"requested_at"`
	Signature   []byte    `json:"signature"`
}

func (r RenewalRequest) computeDigest() []byte {
	return hashMessage(fmt.Appendf(nil, "pathseal TLS renewal v1 %d %x", r.RequestedAt.Unix(), sha256.Sum256(r.Chain[0])))
}

func signRenewalRequest(key crypto.Signer, chain ...[]byte) (request RenewalRequest, err error) {
	request = RenewalRequest{Chain: chain, RequestedAt: time.Now().UTC()}
	request.Signature, err = key.Sign(rand.Reader, request.computeDigest(), crypto.SHA256)
	return request, err
}

// Applicant is a verified RenewalRequest. Its certificate may have expired.
type Applicant struct {
	// CertificateRecord has no role and no name for a member's authority.
	CertificateRecord
	Schedule    Schedule
	certificate *x509.Certificate
}

// IsAuthority reports whether the certificate is that of a member's authority.
func (a Applicant) IsAuthority() bool { return a.certificate.IsCA }

// GetIssuerASN returns the network whose authority renews the certificate.
func (a Applicant) GetIssuerASN() uint32 {
	if a.IsAuthority() {
		return FederationASN
	}
	return a.Identity.ASN
}

// String returns the identity's URI, or that of the member, such as pathseal://as64500.
func (a Applicant) String() string {
	if a.IsAuthority() {
		return uriScheme + "://" + formatHost(a.Identity.ASN)
	}
	return a.Identity.String()
}

// VerifyRenewalRequest checks the signature and the age of request, and everything about its certificate but the expiry.
func (c *Credentials) VerifyRenewalRequest(request RenewalRequest) (Applicant, error) {
	chain, err := parseChain(request.Chain)
	if err != nil {
		return Applicant{}, err
	}
	certificate, store := chain[0], c.getMaterial().trustStore
	if key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey); !isECDSA ||
		!ecdsa.VerifyASN1(key, request.computeDigest(), request.Signature) {
		return Applicant{}, errors.New("the signature of the renewal request does not verify")
	}
	if time.Since(request.RequestedAt).Abs() > clockSkewMargin {
		return Applicant{}, fmt.Errorf("the renewal request is from %s, but this host's clock is at %s",
			request.RequestedAt.Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
	}
	var holder Identity
	if !isMemberAuthority(certificate) {
		holder, err = verifySignatures(chain, store.listActiveRoots(), findExpiry(chain))
		err = cmp.Or(err, store.checkRevocation(chain))
	} else if chain = chain[:1]; isSignedByAny(certificate, store.listActiveRoots()) {
		holder.ASN, err = parseHost(certificate.PermittedURIDomains[0])
		err = cmp.Or(err, store.checkAuthorityRevocation(chain))
	} else {
		err = fmt.Errorf("certificate %q is not from an active TLS root", certificate.Subject.CommonName)
	}
	if err == nil && GetTerms(certificate).NoRenewal {
		err = fmt.Errorf("the certificate of %s was issued with --no-renewal", holder)
	}
	return Applicant{describeCertificate(holder, certificate), newSchedule(chain...), certificate}, err
}

// RenewCertificate returns the PEM chain of a renewal that expires at expiresAt, or earlier with the authority's own certificate.
// It refuses a certificate from another key: whoever has compromised a replaced root must not get one from its successor.
func (a *Authority) RenewCertificate(applicant Applicant, expiresAt time.Time) ([]byte, error) {
	if a.certificate == nil {
		return nil, a.newUncertifiedError()
	}
	if applicant.certificate.CheckSignatureFrom(a.certificate) != nil {
		return nil, fmt.Errorf("the certificate of %s is from another key than the TLS authority's: issue it again", applicant)
	}
	if collectRevocationTimes(a.parseOwnBundle().lists...).hasCertificate(applicant.certificate) {
		return nil, fmt.Errorf("the certificate of %s is revoked", applicant)
	}
	template := *applicant.certificate
	template.SerialNumber, template.NotAfter = nil, expiresAt
	chainPEM, err := a.signCertificate(&template, template.PublicKey)
	if err != nil || applicant.IsAuthority() {
		return chainPEM, err
	}
	return a.appendIssuers(chainPEM), nil
}

// GetSchedule describes the authority's own certificate, which it must have.
func (a *Authority) GetSchedule() Schedule { return newSchedule(a.certificate) }

// GetTerms returns the terms of the authority's own certificate, which it must have.
func (a *Authority) GetTerms() Terms { return GetTerms(a.certificate) }

// IsCertified reports whether the authority has a certificate.
func (a *Authority) IsCertified() bool { return a.certificate != nil }

// CreateRenewalRequest returns the request for the certificate of a member's authority.
func (a *Authority) CreateRenewalRequest() (RenewalRequest, error) {
	if a.certificate == nil {
		return RenewalRequest{}, a.newUncertifiedError()
	}
	return signRenewalRequest(a.key, a.certificate.Raw)
}

// InstallRenewal applies the answer to CreateRenewalRequest, unless the installed certificate expires later.
func (a *Authority) InstallRenewal(certificatePEM []byte) error {
	renewed, err := parseFirstBlock(certificatePEM, certificateBlock, x509.ParseCertificate)
	if err != nil {
		return err
	}
	if a.certificate == nil || !isRenewalOf(renewed, a.certificate) || !isSignedByAny(renewed, a.parseOwnBundle().certificates) {
		return errors.New("the certificate is not a renewal of the TLS authority's")
	}
	if renewed.NotAfter.After(a.certificate.NotAfter) {
		a.certificate = renewed
	}
	return nil
}

// isRenewalOf checks no signature and no expiry.
func isRenewalOf(renewed, original *x509.Certificate) bool {
	return bytes.Equal(renewed.RawSubjectPublicKeyInfo, original.RawSubjectPublicKeyInfo) &&
		bytes.Equal(renewed.RawSubject, original.RawSubject) &&
		renewed.NotBefore.Equal(original.NotBefore) && fmt.Sprint(listHolders(renewed)) == fmt.Sprint(listHolders(original))
}

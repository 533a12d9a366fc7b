package lab

import (
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/identity"
)

// selectTerms returns the default terms for a network that has no CA to renew its certificates.
func (p *plan) selectTerms(asn uint32) (terms identity.Terms) {
	if asn == identity.FederationASN || p.hasCA(asn) {
		terms.Lifetime = p.options.CertificateLifetime
	}
	return terms
}

// selectMemberTerms is selectTerms for a membership, which has a longer minimum.
func (p *plan) selectMemberTerms(asn uint32) identity.Terms {
	terms := p.selectTerms(asn)
	if terms.Lifetime != 0 {
		terms.Lifetime = max(terms.Lifetime, tlsauthority.MinMemberCycleCount*p.options.Cycle)
	}
	return terms
}

// applyTerms returns a member's authority with a second certificate, for InitOptions.CertificateLifetime.
func (p *plan) applyTerms(root, authority *identity.Authority) (*identity.Authority, error) {
	terms := p.selectMemberTerms(authority.ASN())
	if authority == root || terms == (identity.Terms{}) {
		return authority, nil
	}
	request, err := authority.CreateRequest()
	if err != nil {
		return nil, err
	}
	certificate, err := root.SignMemberWithTerms(request, authority.ASN(), terms)
	if err != nil {
		return nil, err
	}
	shortLived := *authority
	return &shortLived, shortLived.InstallCertificate(certificate, root.RootPEM())
}

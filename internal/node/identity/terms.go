package identity

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"strings"
	"time"
)

// MinLifetime is the shortest Terms.Lifetime. A renewal needs two lease requests, which are up to 10 seconds apart.
const MinLifetime = 2 * time.Minute

// The organizational units of a certificate's subject that state its Terms.
const (
	lifetimePrefix = "lifetime "
	noRenewalUnit  = "no renewal"
)

// Terms is what the issuer decides about a certificate and all its renewals. The certificate states them,
// so every copy of the authority renews it alike.
type Terms struct {
	// Lifetime is zero for the default: a year for a leaf, and five for a member's authority.
	Lifetime time.Duration `json:"lifetime,omitempty"`
	// NoRenewal makes the certificate expire.
	NoRenewal bool `json:"no_renewal,omitempty"`
}

// Validate checks that Lifetime is zero, or between MinLifetime and a year.
func (t Terms) Validate() error {
	if t.Lifetime != 0 && (t.Lifetime < MinLifetime || t.Lifetime > leafLifetime) {
		return fmt.Errorf("lifetime %s is not between %s and %s", t.Lifetime, MinLifetime, leafLifetime)
	}
	return nil
}

// applyTo must follow startAfterRevocation.
func (t Terms) applyTo(template *x509.Certificate) {
	subject := &template.Subject
	if t.Lifetime != 0 {
		template.NotAfter = time.Now().Add(t.Lifetime)
		subject.OrganizationalUnit = append(subject.OrganizationalUnit, lifetimePrefix+t.Lifetime.String())
	}
	if t.NoRenewal {
		subject.OrganizationalUnit = append(subject.OrganizationalUnit, noRenewalUnit)
	}
}

// GetTerms returns the terms that certificate states.
func GetTerms(certificate *x509.Certificate) (terms Terms) {
	for _, unit := range certificate.Subject.OrganizationalUnit {
		if text, hasPrefix := strings.CutPrefix(unit, lifetimePrefix); hasPrefix {
			lifetime, _ := time.ParseDuration(text) // A malformed lifetime is the default.
			terms.Lifetime = cmp.Or(max(lifetime, 0), terms.Lifetime)
		}
		terms.NoRenewal = terms.NoRenewal || unit == noRenewalUnit
	}
	return terms
}

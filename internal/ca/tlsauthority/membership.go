package tlsauthority

import (
	"cmp"
	"context"
	"time"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
)

// DefaultMemberLifetime is the validity of a member's resource certificate, unless its TLS authority states another.
const DefaultMemberLifetime = 548 * 24 * time.Hour

// MinMemberCycleCount is the shortest lifetime of a membership, in cycles. Routers stop signing three cycles before it expires.
const MinMemberCycleCount = 10

// GetResourceSchedule describes a member's resource certificate that expires at expiresAt. terms are those of its TLS authority.
func GetResourceSchedule(expiresAt time.Time, terms identity.Terms) identity.Schedule {
	return identity.Schedule{ExpiresAt: expiresAt, Lifetime: cmp.Or(terms.Lifetime, DefaultMemberLifetime), IsIssuer: true}
}

// Membership is a member's TLS authority and resource certificate, which one request renews. It implements renewal.Certificate.
// The answer has only the first, because the trust anchor publishes the second.
type Membership struct {
	Directory string
	// GetResourceExpiry returns the expiry of the published resource certificate. It is nil at a host that does not follow that.
	GetResourceExpiry func() time.Time
}

// Run renews the membership through replicas, with process's roots, until ctx ends.
func (m Membership) Run(ctx context.Context, process *daemon.Daemon, replicas []string) error {
	checkInterval := renewal.CheckInterval
	if process.Credentials.IsDependent() { // A hosted CA restarts with new files.
		checkInterval = time.Hour
	}
	renewal.Run(ctx, m, checkInterval, renewal.SendToServers(process.Credentials, replicas), func(err error) {
		renewal.LogResult(process.Logger, "membership", m, err)
	})
	return nil
}

// GetSchedule returns that of the certificate that is due first. Nothing is due without a readable authority.
func (m Membership) GetSchedule() identity.Schedule {
	authority, err := identity.LoadAuthority(m.Directory)
	if err != nil || !authority.IsCertified() {
		return identity.Schedule{Lifetime: DefaultMemberLifetime, NoRenewal: true}
	}
	schedule := authority.GetSchedule()
	if m.GetResourceExpiry == nil {
		return schedule
	}
	resources := GetResourceSchedule(m.GetResourceExpiry(), authority.GetTerms())
	if resources.GetRenewalTime().Before(schedule.GetRenewalTime()) {
		return resources
	}
	return schedule
}

// CreateRenewalRequest signs with the TLS authority's key.
func (m Membership) CreateRenewalRequest() (identity.RenewalRequest, error) {
	authority, err := identity.LoadAuthority(m.Directory)
	if err != nil {
		return identity.RenewalRequest{}, err
	}
	return authority.CreateRenewalRequest()
}

// AdoptRenewal stores the TLS authority's certificate.
func (m Membership) AdoptRenewal(certificatePEM []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	return updateFile(ctx, m.Directory, func(authority *identity.Authority) error { return authority.InstallRenewal(certificatePEM) })
}

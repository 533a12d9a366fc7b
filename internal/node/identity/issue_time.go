package identity

import (
	"crypto/x509"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// A subject entry covers the certificates whose issue time is not after its own time. The issue time is normally NotBefore.
// A wrong clock can put an entry's time in the future, and a later certificate must still be valid at once. Its subject
// then states an issue time that only orders it after that entry.

// issueTimePrefix, followed by an RFC 3339 time, is the organizational unit of such a certificate's subject.
const issueTimePrefix = "issue time "

// getIssueTime returns the time with which subject entries are compared.
func getIssueTime(certificate *x509.Certificate) time.Time {
	issuedAt := certificate.NotBefore
	for _, unit := range certificate.Subject.OrganizationalUnit {
		if text, hasPrefix := strings.CutPrefix(unit, issueTimePrefix); hasPrefix {
			stated, _ := time.Parse(time.RFC3339, text) // A malformed time is zero.
			issuedAt = clock.SelectLater(issuedAt, stated)
		}
	}
	return issuedAt
}

// HasAuthorityIssuedBefore reports whether chain has a member's authority that the root first certified before instant.
func HasAuthorityIssuedBefore(chain []*x509.Certificate, instant time.Time) bool {
	return slices.ContainsFunc(chain, func(certificate *x509.Certificate) bool {
		return isMemberAuthority(certificate) && certificate.NotBefore.Add(clockSkewMargin).Before(instant)
	})
}

// getNextIssueTime returns the earliest issue time that no known revocation of holder covers.
func (a *Authority) getNextIssueTime(holder string) time.Time {
	return collectRevocationTimes(a.parseOwnBundle().lists...).getSubjectTime(holder).Add(time.Second)
}

// startAfterRevocation keeps an earlier revocation of holder from covering a new certificate.
func (a *Authority) startAfterRevocation(template *x509.Certificate, holder string) {
	setEarliestIssueTime(template, a.getNextIssueTime(holder))
}

func setEarliestIssueTime(template *x509.Certificate, issuedAt time.Time) {
	if issuedAt.After(time.Now()) {
		template.Subject.OrganizationalUnit = []string{issueTimePrefix + issuedAt.UTC().Format(time.RFC3339)}
	} else {
		template.NotBefore = clock.SelectLater(template.NotBefore, issuedAt)
	}
}

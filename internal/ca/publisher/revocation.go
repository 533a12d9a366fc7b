package publisher

import (
	"maps"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxObjectRevocationCount is the CRL length from which replaced manifests and ROAs get no entry,
// which reserves the rest for certificates. Validators ignore them anyway: no manifest lists them.
const maxObjectRevocationCount = 20_000

// Revocation is one CRL entry, which is kept until the certificate has expired.
type Revocation struct {
	RevokedAt time.Time `json:"revoked_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// RevocationSet is keyed by the result of FormatSerial.
type RevocationSet map[string]Revocation

// FormatSerial returns a certificate's serial number in hexadecimal.
func FormatSerial(serial *big.Int) string { return serial.Text(16) }

// HasCertificate reports whether the set holds the serial of certificate.
func (s RevocationSet) HasCertificate(certificate *rpki.Certificate) bool {
	_, found := s[FormatSerial(certificate.SerialNumber)]
	return found
}

// AddSerial reports whether serial is new to the set.
func (s RevocationSet) AddSerial(serial string, revokedAt, expiresAt time.Time) bool {
	_, found := s[serial]
	if !found {
		s[serial] = Revocation{revokedAt.Truncate(time.Second), expiresAt.Truncate(time.Second)}
	}
	return !found
}

func (s RevocationSet) removeExpired(now time.Time) {
	maps.DeleteFunc(s, func(_ string, entry Revocation) bool {
		return now.Sub(entry.ExpiresAt) > 2*day && now.Sub(entry.RevokedAt) > publication.RevocationRetention+day
	})
}

// trimEntries shortens a full CRL: it removes the entries of manifests and ROAs, then the oldest others.
func (s RevocationSet) trimEntries(isCertificateSerial func(string) bool) {
	maps.DeleteFunc(s, func(serial string, _ Revocation) bool { return !isCertificateSerial(serial) })
	serials := slices.SortedFunc(maps.Keys(s), func(x, y string) int { return s[y].RevokedAt.Compare(s[x].RevokedAt) })
	for _, serial := range serials[min(len(serials), publication.MaxRevocationCount):] {
		delete(s, serial)
	}
}

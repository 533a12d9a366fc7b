package ca

import (
	"bytes"
	"crypto/rsa"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"path"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// clockSkewAllowance is how far the start of every validity period is backdated.
	clockSkewAllowance = time.Hour
	roaLifetime        = 365 * day
	roaRenewalMargin   = 60 * day
	// objectKeyLifetime is how long one end-entity key signs manifests and ROAs. A key per object
	// would cost 100 ms of CPU per publication; see journal/ca-publication.md.
	objectKeyLifetime = time.Hour
)

func computeValidity(now time.Time, lifetime time.Duration) rpki.Validity {
	return rpki.Validity{NotBefore: now.Add(-clockSkewAllowance), NotAfter: now.Add(lifetime)}
}

// buildFiles returns the complete publication point for order, or nil if the published one is
// still right. It revokes the certificate of every file that it withdraws or replaces.
func (p *publisher) buildFiles(order *publicationOrder, now time.Time) (map[string][]byte, error) {
	files := maps.Clone(order.certificates)
	if err := p.addROAs(files, order.roas, now); err != nil {
		return nil, err
	}
	changed := !now.Before(p.point.reissueAt) || len(files)+2 != len(p.point.files)
	for name, der := range files {
		changed = changed || !bytes.Equal(der, p.point.files[name])
	}
	revokedAt := now.Add(-clockSkewAllowance)
	for serial, expiresAt := range order.revokedSerials {
		changed = expiresAt.After(revokedAt) && p.state.Revocations.addSerial(serial, revokedAt, expiresAt) || changed
	}
	if !changed {
		return nil, nil
	}
	for name, certificate := range p.point.certificates {
		if !bytes.Equal(files[name], p.point.files[name]) {
			p.state.Revocations.addSerial(formatSerial(certificate.SerialNumber), revokedAt, certificate.NotAfter)
		}
	}
	maps.DeleteFunc(p.state.Revocations, func(_ string, entry revocation) bool {
		return now.Sub(entry.ExpiresAt) > 2*day && now.Sub(entry.RevokedAt) > publication.RevocationRetention+day
	})
	return files, p.addCRLAndManifest(files, now)
}

// addROAs reuses each published ROA that is still good: its name is a hash of its content.
func (p *publisher) addROAs(files map[string][]byte, roas []roaObject, now time.Time) error {
	for _, roa := range roas {
		certificate := p.point.certificates[roa.name]
		if certificate != nil && certificate.NotAfter.Sub(now) > roaRenewalMargin && !p.state.Revocations.hasCertificate(certificate) {
			files[roa.name] = p.point.files[roa.name]
			continue
		}
		key, err := p.objectKeys.getKey(now)
		if err != nil {
			return err
		}
		template := rpki.ObjectTemplate{Key: key, Validity: computeValidity(now, roaLifetime)}
		if files[roa.name], err = p.issuer.IssueROA(roa.name, roa.asn, roa.prefixes, template); err != nil {
			return err
		}
	}
	return nil
}

func (p *publisher) addCRLAndManifest(files map[string][]byte, now time.Time) error {
	// The clock keeps numbers increasing even if the disk and the repository both lose their state.
	number := selectLargest(new(big.Int).Add(p.state.Number, big.NewInt(1)), big.NewInt(now.UnixMilli()))
	p.state.Number = number
	validity := computeValidity(now, p.settings.ManifestLifetime.Duration())
	if previous := p.point.certificates[p.issuer.GetManifestName()]; previous != nil && !previous.NotBefore.Before(validity.NotBefore.Truncate(time.Second)) {
		// RFC 9286 requires an increasing thisUpdate, which has a resolution of one second.
		validity.NotBefore = validity.NotBefore.Add(min(previous.NotBefore.Sub(validity.NotBefore)+time.Second, clockSkewAllowance*3/4))
	}
	entries := make([]rpki.Revocation, 0, len(p.state.Revocations))
	for serial, entry := range p.state.Revocations {
		serialNumber, valid := new(big.Int).SetString(serial, 16)
		if !valid {
			return fmt.Errorf("%s has the malformed serial %q", p.file.path, serial)
		}
		entries = append(entries, rpki.Revocation{SerialNumber: serialNumber, RevokedAt: entry.RevokedAt})
	}
	key, err := p.objectKeys.getKey(now)
	if err != nil {
		return err
	}
	if files[p.issuer.GetCRLName()], err = p.issuer.IssueCRL(number, validity, entries); err != nil {
		return err
	}
	// Every replaced manifest adds a CRL entry, so its serial is short: the number and 32 random bits.
	serial := new(big.Int).Lsh(number, 32)
	serial.Add(serial, big.NewInt(int64(rand.Uint32())))
	files[p.issuer.GetManifestName()], err = p.issuer.IssueManifest(number, files, rpki.ObjectTemplate{Key: key, SerialNumber: serial, Validity: validity})
	return err
}

// replaceFiles records an acknowledged publication.
func (p *publishedPoint) replaceFiles(files map[string][]byte, position model.Position) (err error) {
	maps.DeleteFunc(p.certificates, func(name string, _ *rpki.Certificate) bool { return !bytes.Equal(files[name], p.files[name]) })
	p.files, p.position = files, position
	for name, der := range files {
		if p.certificates[name] == nil && path.Ext(name) != rpki.CRLExtension {
			if p.certificates[name], err = extractCertificate(name, der); err != nil {
				return fmt.Errorf("parse %s: %w", name, err)
			}
		}
	}
	return nil
}

// extractCertificate returns the certificate that a file is or embeds.
func extractCertificate(name string, der []byte) (*rpki.Certificate, error) {
	switch path.Ext(name) {
	case rpki.ManifestExtension:
		manifest, err := rpki.ParseManifest(der)
		if err != nil {
			return nil, err
		}
		return manifest.Certificate, nil
	case rpki.ROAExtension:
		roa, err := rpki.ParseROA(der)
		if err != nil {
			return nil, err
		}
		return roa.Certificate, nil
	default:
		return rpki.ParseCertificate(der)
	}
}

// objectKeySource supplies the end-entity key of manifests and ROAs. It generates each key in the
// background, so only a process's first publication can wait for one. Keys never reach the disk.
type objectKeySource struct {
	key         *rsa.PrivateKey
	firstUsedAt time.Time
	generated   chan objectKeyResult // nil unless a generation has started
}

type objectKeyResult struct {
	key *rsa.PrivateKey
	err error
}

func (s *objectKeySource) startGeneration() {
	generated := make(chan objectKeyResult, 1)
	s.generated = generated
	go func() {
		key, err := rpki.GenerateKey()
		generated <- objectKeyResult{key, err}
	}()
}

func (s *objectKeySource) waitForGeneration() (result objectKeyResult) {
	if s.generated != nil {
		result, s.generated = <-s.generated, nil
	}
	return result
}

func (s *objectKeySource) getKey(now time.Time) (*rsa.PrivateKey, error) {
	if s.generated == nil && now.Sub(s.firstUsedAt) > objectKeyLifetime {
		s.startGeneration()
	}
	if s.key == nil || len(s.generated) > 0 {
		result := s.waitForGeneration()
		if result.err != nil {
			return nil, result.err
		}
		s.key, s.firstUsedAt = result.key, now
	}
	return s.key, nil
}

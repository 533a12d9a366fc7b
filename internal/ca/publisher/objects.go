package publisher

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	day = 24 * time.Hour
	// filesPerIssuer counts the manifest and the CRL.
	filesPerIssuer = 2
)

// buildObjects returns the complete publication point and the CA's revocations, or nil if the
// published point is still right.
func (p *Publisher) buildObjects(desired *Desired, roas objectSet, now time.Time) (objects objectSet, _ RevocationSet, err error) {
	point := p.point.Load()
	issuers := point.issuers
	objects = maps.Clone(roas)
	for name, content := range desired.Certificates {
		objects[name], err = prepareCertificate(content, point.objects[name], issuers[0])
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	if err := p.addASPAs(objects, desired.ASPAs, now); err != nil {
		return nil, nil, err
	}
	maps.DeleteFunc(objects, func(_ string, file object) bool { return !slices.ContainsFunc(issuers, file.isIssuedBy) })
	revokedAt := now.Add(-clockSkewAllowance)
	for serial, expiresAt := range desired.RevokedSerials {
		if expiresAt.After(revokedAt) {
			p.state.Revocations.AddSerial(serial, revokedAt, expiresAt)
		}
	}
	if now.Before(p.computeReissueTime()) && len(p.state.Revocations) == point.revocationCount &&
		len(objects)+filesPerIssuer*len(issuers) == len(point.objects) && len(objects.subtractObjects(point.objects)) == 0 {
		return nil, nil, nil
	}
	revocations := p.revokeObjects(point.objects, objects, revokedAt)
	revocations.removeExpired(now)
	if point.revocationCount >= publication.MaxRevocationCount {
		revocations.trimEntries(p.options.IsCertificateSerial)
	}
	// The clock keeps numbers increasing even if the disk and the repository both lose their state.
	p.state.Number = selectLargest(new(big.Int).Add(p.state.Number, big.NewInt(1)), big.NewInt(now.UnixMilli()))
	p.state.ThisUpdate = computeThisUpdate(p.state.ThisUpdate, now)
	p.issuedAt = now
	listed := maps.Clone(revocations)
	for _, file := range objects.selectRevokedROAs(revocations) {
		delete(listed, FormatSerial(file.certificate.SerialNumber))
	}
	for _, issuer := range issuers {
		if err := p.addCRLAndManifest(objects, issuer, listed, now); err != nil {
			return nil, nil, err
		}
	}
	return objects, revocations, nil
}

// prepareCertificate returns the object for a desired certificate, which issuer reissues if another of
// the CA's keys has signed it. The exception is one that certifies issuer itself.
func prepareCertificate(content []byte, published object, issuer *rpki.Issuer) (object, error) {
	if published.isIssuedBy(issuer) && bytes.Equal(published.content, content) {
		return published, nil
	}
	certificate, err := rpki.ParseCertificate(content)
	if desired := (object{content, certificate}); err != nil || desired.isIssuedBy(issuer) || certificate.SKI == issuer.Certificate.SKI {
		return desired, err
	}
	if published.isIssuedBy(issuer) && published.certificate.SerialNumber.Cmp(certificate.SerialNumber) == 0 {
		return published, nil
	}
	certificate, err = issuer.ReissueCertificate(certificate)
	if err != nil {
		return object{}, err
	}
	return object{certificate.Raw, certificate}, nil
}

// revokeObjects returns the state's revocations with those of the objects that next removes. Certificates
// are revoked in the state itself. Manifests and ROAs are not: they stay in use if the publication fails.
func (p *Publisher) revokeObjects(published, next objectSet, revokedAt time.Time) RevocationSet {
	revocations := maps.Clone(p.state.Revocations)
	for name, file := range published.subtractObjects(next) {
		switch c, successor := file.certificate, next[name].certificate; {
		case c == nil || successor != nil && successor.SerialNumber.Cmp(c.SerialNumber) == 0: // Another key has reissued it.
		case c.IsCA || c.IsRouter:
			p.state.Revocations.AddSerial(FormatSerial(c.SerialNumber), revokedAt, c.NotAfter)
			fallthrough
		case len(revocations) < maxObjectRevocationCount:
			revocations.AddSerial(FormatSerial(c.SerialNumber), revokedAt, c.NotAfter)
		}
	}
	return revocations
}

func (p *Publisher) addCRLAndManifest(objects objectSet, issuer *rpki.Issuer, revocations RevocationSet, now time.Time) error {
	number := p.state.Number
	manifestName := issuer.GetManifestName()
	validity := rpki.Validity{NotBefore: p.state.ThisUpdate, NotAfter: now.Add(p.options.ManifestLifetime)}
	entries := make([]rpki.Revocation, 0, len(revocations))
	for serial, entry := range revocations {
		serialNumber, valid := new(big.Int).SetString(serial, 16)
		if !valid {
			return fmt.Errorf("the saved publication state has the malformed serial %q", serial)
		}
		entries = append(entries, rpki.Revocation{SerialNumber: serialNumber, RevokedAt: entry.RevokedAt})
	}
	key, err := p.objectKeys.getKey(now)
	if err != nil {
		return err
	}
	crl, err := issuer.IssueCRL(number, validity, entries)
	if err != nil {
		return err
	}
	objects[issuer.GetCRLName()] = object{content: crl}
	// Every replaced manifest adds a CRL entry, so its serial is short: the number and 32 random bits.
	serial := new(big.Int).Lsh(number, 32)
	serial.Add(serial, big.NewInt(int64(rand.Uint32())))
	template := rpki.ObjectTemplate{Key: key, SerialNumber: serial, Validity: validity, SigningTime: now}
	manifest, err := issuer.IssueManifest(number, objects.selectByIssuer(issuer).listContents(""), template)
	if err == nil {
		objects[manifestName], err = parseObject(manifestName, manifest)
	}
	return err
}

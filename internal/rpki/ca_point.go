package rpki

import (
	"path"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
)

// CAPoint is the complete set of objects that one CA key has published, whether or not it has expired.
type CAPoint struct {
	// ExpiresAt is when the CA's certificate, manifest or CRL expires.
	ExpiresAt time.Time
	Manifest  *Manifest

	issuer *Certificate
	crl    *CRL
	files  map[string]storedObject
}

// LoadCAPoint checks the manifest and the CRL of issuer, which has no inherited resources, among files, keyed by name.
func LoadCAPoint(issuer *Certificate, files map[string][]byte) (*CAPoint, error) {
	stored := storeFiles(files)
	point, err := loadPublicationPoint(issuer, stored)
	if err != nil {
		return nil, err
	}
	validity := point.getValidity().intersectWith(issuer.getValidity())
	return &CAPoint{ExpiresAt: validity.NotAfter, Manifest: point.Manifest, issuer: issuer, crl: point.CRL, files: stored}, nil
}

// ListPayloads returns the payloads of the ROAs that are valid at now, or were when the point expired. It omits only the payloads
// that the issuer's resources do not cover, where a validator rejects their whole ROA.
func (p *CAPoint) ListPayloads(now time.Time) (payloads []ROAPayload) {
	if now.After(p.ExpiresAt) {
		now = p.ExpiresAt
	}
	for name := range p.Manifest.Hashes {
		if path.Ext(name) != ROAExtension {
			continue
		}
		roa, err := ParseROA(p.files[name].content)
		if err != nil || roa.Certificate.CheckIssuer(p.issuer) != nil || p.crl.IsRevoked(roa.Certificate.SerialNumber) {
			continue
		}
		if !now.Before(roa.Certificate.NotBefore) && !now.After(roa.Certificate.NotAfter) {
			payloads = append(payloads, roa.Payloads...)
		}
	}
	return slices.DeleteFunc(payloads, func(payload ROAPayload) bool { return !p.issuer.Resources.ContainsPrefix(payload.GetPrefix()) })
}

// EstimateIssueTime returns when a Pathseal CA issued an object that is valid from notBefore.
func EstimateIssueTime(notBefore, now time.Time) time.Time {
	const backdating = time.Hour
	return clock.SelectEarlier(now, notBefore.Add(backdating))
}

// EstimateReissueInterval returns how often a Pathseal CA replaces the manifest: after a seventh of its lifetime.
func (m *Manifest) EstimateReissueInterval(now time.Time) time.Duration {
	return estimateReissueInterval(m.Validity, now)
}

func estimateReissueInterval(manifest Validity, now time.Time) time.Duration {
	return manifest.NotAfter.Sub(EstimateIssueTime(manifest.NotBefore, now)) / 7
}

// ComputeRetentionStart returns when the trust anchor begins to copy the point's ROAs: at least minMargin before its expiry.
func (p *CAPoint) ComputeRetentionStart(minMargin time.Duration, now time.Time) time.Time {
	return computeRetentionStart(selectRenewedValidity(p.issuer, p.Manifest.Validity), p.ExpiresAt, minMargin, now)
}

// selectRenewedValidity returns the shorter of a manifest's validity and its issuer's. A margin of one manifest reissue
// could exceed the whole lifetime of a short certificate, however early that is renewed.
func selectRenewedValidity(issuer *Certificate, manifest Validity) Validity {
	if issuer.NotAfter.Sub(issuer.NotBefore) < manifest.NotAfter.Sub(manifest.NotBefore) {
		return issuer.getValidity()
	}
	return manifest
}

func computeRetentionStart(manifest Validity, expiresAt time.Time, minMargin time.Duration, now time.Time) time.Time {
	return expiresAt.Add(-max(estimateReissueInterval(manifest, now), minMargin))
}

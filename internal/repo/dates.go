package repo

import (
	"crypto/x509"
	"path"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// checkDates refuses a publication with an object that validators would reject at the time now. They would keep the
// previous manifest, and with it every key that the publication revokes.
func checkDates(previous, next pointVersion, changes []publication.Change, now time.Time) error {
	for _, instance := range next.instances {
		manifest := instance.Manifest
		for _, validity := range []rpki.Validity{manifest.Validity, instance.CRL.Validity, getValidity(manifest.Certificate.Certificate)} {
			if err := checkValidity("manifest "+instance.ManifestName+" or its CRL", validity, now); err != nil {
				return err
			}
		}
	}
	for _, change := range changes {
		certificate := parseObjectCertificate(change.URI, change.Content)
		if certificate == nil {
			continue
		}
		err := checkValidity(path.Base(change.URI), getValidity(certificate), now)
		if err == nil {
			continue
		}
		// A CA key rollover reissues every object with the dates that it has.
		if replaced := parseObjectCertificate(change.URI, previous.objects[change.URI]); replaced == nil ||
			!replaced.NotBefore.Equal(certificate.NotBefore) || !replaced.NotAfter.Equal(certificate.NotAfter) {
			return err
		}
	}
	return nil
}

func getValidity(certificate *x509.Certificate) rpki.Validity {
	return rpki.Validity{NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter}
}

// parseObjectCertificate returns the certificate that a .cer file is or that a ROA embeds, or nil.
func parseObjectCertificate(uri string, content []byte) *x509.Certificate {
	if publication.IsROA(uri) {
		content = rpki.ExtractObjectCertificate(content)
	} else if path.Ext(uri) != rpki.CertificateExtension {
		return nil
	}
	certificate, _ := x509.ParseCertificate(content) // Validators ignore a malformed object.
	return certificate
}

// checkValidity does not return a publication.RefusalError, which is definite: the wrong clock may be this replica's,
// so the client has to try the others.
func checkValidity(name string, validity rpki.Validity, now time.Time) error {
	switch {
	case now.Before(validity.NotBefore):
		return httpapi.Errorf(publication.StatusWrongClock,
			"%s is not valid before %s, but the repository's clock is at %s: the CA's clock is or was ahead",
			name, formatTime(validity.NotBefore), formatTime(now))
	case !now.Before(validity.NotAfter):
		return httpapi.Errorf(publication.StatusWrongClock,
			"%s expired at %s, and the repository's clock is at %s: the CA's clock is or was behind",
			name, formatTime(validity.NotAfter), formatTime(now))
	}
	return nil
}

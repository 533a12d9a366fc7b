package ca

import (
	"cmp"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
)

// CheckRouterASNs checks that the certificate_file of settings holds the asn of each router.
func CheckRouterASNs(settings *Config) error {
	certificate, err := LoadPEMFile(settings.CertificateFile.String(), ParseCertificatePEM)
	if err != nil {
		return err
	}
	return checkRouterASNs(settings, certificate)
}

func checkRouterASNs(settings *Config, certificate *rpki.Certificate) error {
	for _, router := range settings.Routers {
		if router.ASN != 0 && !certificate.Resources.ContainsASN(router.ASN) {
			return config.InputErrorf("router %q: AS%d is outside the resources of %s", router.Name, router.ASN, settings.CertificateFile)
		}
	}
	return nil
}

// checkResources checks the configuration against the CA's certificate.
func (f *loadedFiles) checkResources() error {
	return cmp.Or(checkRouterASNs(f.Config, f.issuer.Certificate), f.checkROAs())
}

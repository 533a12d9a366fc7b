package ca

import (
	"cmp"
	"errors"
	"os/exec"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
)

// CheckRouterASNs checks that the certificate_file of settings holds the asn of each router.
func CheckRouterASNs(settings *Config) error {
	certificate, err := LoadPEMFile(settings.CertificateFile.String(), ParseCertificatePEM)
	if err != nil {
		return err
	}
	return checkRouterASNs(settings, certificate, nil)
}

func checkRouterASNs(settings *Config, certificate *rpki.Certificate, previousRouters memberlog.Routers) error {
	for _, router := range settings.Routers {
		previous, _ := previousRouters.FindRouter(router.Name)
		if router.ASN != 0 && !certificate.Resources.ContainsASN(router.ASN) && router.ASN != previous.ASN {
			return config.InputErrorf("router %q: AS%d is outside the resources of %s", router.Name, router.ASN, settings.CertificateFile)
		}
	}
	return nil
}

// checkResources checks the configuration against the CA's certificate and the files of its host.
func (f *loadedFiles) checkResources() error {
	return cmp.Or(checkRouterASNs(f.Config, f.issuer.Certificate, f.previous.Routers), f.checkROAs(), f.checkASPAs(), CheckCommands(f.Config))
}

// CheckCommands returns an error that names each command of an external router that cannot be run.
func CheckCommands(settings *Config) (joined error) {
	for _, router := range settings.Routers {
		for _, program := range []config.Path{router.RequestCommand, router.SwitchCommand, router.StopCommand} {
			if program == "" {
				continue
			}
			if _, err := exec.LookPath(program.String()); err != nil {
				joined = errors.Join(joined,
					config.InputErrorf("router %q: command %s cannot be run: %w", router.Name, program, errors.Unwrap(err)))
			}
		}
	}
	return joined
}

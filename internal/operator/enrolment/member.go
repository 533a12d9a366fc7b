package enrolment

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// WriteRequest writes the request of network asn to requestPath. It creates the
// member's keys in directory unless they exist, so it also serves a renewal.
// keyStore is the URI of the store for new keys, or empty for files.
func WriteRequest(directory, requestPath string, asn uint32, keyStore string) error {
	if asn == identity.FederationASN {
		return config.InputErrorf("a member's ASN must not be 0")
	}
	if err := checkOutputPath(requestPath, requestType, asn); err != nil {
		return err
	}
	lock, err := tlsauthority.WaitForLock(context.Background(), durable.LockDirectory, directory)
	if err != nil {
		return config.NewFileError(directory, err)
	}
	defer func() { _ = lock.Close() }()
	authority, err := identity.LoadAuthority(directory)
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = identity.NewAuthority(asn, keyStore)
		if err == nil {
			err = authority.Save(directory)
		}
	}
	if err != nil {
		return err
	}
	if authority.ASN() != asn {
		return config.InputErrorf("%s belongs to AS%d, not AS%d", directory, authority.ASN(), asn)
	}
	if keyStore != "" && keyStore != authority.GetKeyStore() {
		return config.InputErrorf("%s already has keys outside the key store %s: use a new directory, or 'pathseal ca key-store'",
			directory, keyStore)
	}
	tlsPEM, tlsErr := authority.CreateRequest()
	rpkiPEM, rpkiErr := ca.CreateMemberRequest(filepath.Join(directory, ca.KeyFileName), asn)
	if err := errors.Join(tlsErr, rpkiErr); err != nil {
		return err
	}
	return writeDocument(requestPath, document{Type: requestType, ASN: asn, RPKI: string(rpkiPEM), TLS: string(tlsPEM)})
}

// InstallResponse checks the federation's response against the keys in
// directory, and installs its certificates and trust anchor locator.
func InstallResponse(directory, responsePath string) error {
	return tlsauthority.Update(context.Background(), directory, func(authority *identity.Authority) error {
		response, err := readDocument(responsePath, responseType, authority.ASN())
		if err != nil {
			return err
		}
		if _, err := rpki.ParseTAL([]byte(response.TAL)); err != nil {
			return config.NewFileError(responsePath, err)
		}
		if err := authority.InstallCertificate([]byte(response.TLS), []byte(response.TLSRoot)); err != nil {
			return config.NewFileError(responsePath, err)
		}
		if err := tlsauthority.VisitTrustFiles(directory, authority.CheckRootNotRetired); err != nil {
			return err
		}
		keyFile := filepath.Join(directory, ca.KeyFileName)
		certificateFile := filepath.Join(directory, ca.CertificateFileName)
		if err := ca.InstallCertificate(keyFile, certificateFile, []byte(response.RPKI)); err != nil {
			return err
		}
		return durable.WriteFile(filepath.Join(directory, ca.TALFileName), []byte(response.TAL), 0o644)
	})
}

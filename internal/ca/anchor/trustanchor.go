// Package anchor owns the federation's trust anchor, which certifies and revokes members.
package anchor

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	memberLifetime = tlsauthority.DefaultMemberLifetime

	// MaxMemberASNCount limits the ASNs of one member.
	MaxMemberASNCount = 64
)

// TrustAnchor is the commands' side of the federation's log. A request first enters the outbox in the members directory,
// from which SubmitRequests or any running daemon commits it.
type TrustAnchor struct {
	keys      *anchorKeys
	directory membersDirectory
	// connection is nil unless Connect has succeeded.
	connection *connection
}

// CreateTrustAnchor founds a federation in directory: it writes KeyFileName, CertificateFileName
// and TALFileName, and creates MembersDirectoryName. replicaURLs are the public "https://host:port"
// URLs of the repository; certificates name the first one for RRDP. It never replaces a key.
func CreateTrustAnchor(directory string, replicaURLs []string) (*TrustAnchor, error) {
	locations, err := derivePublicLocations(replicaURLs)
	if err != nil {
		return nil, err
	}
	key, err := ca.CreateKeyFile(filepath.Join(directory, ca.KeyFileName))
	if errors.Is(err, fs.ErrExist) {
		return nil, config.InputErrorf("%s already holds a CA key", directory)
	} else if err != nil {
		return nil, err
	}
	certificate, err := rpki.IssueTrustAnchor(key, rpki.CATemplate{
		Validity: publisher.ComputeValidity(time.Now(), ca.TrustAnchorLifetime), Resources: rpki.NewAllResources(),
		RepositoryURI: locations.pointURI, NotificationURI: locations.notificationURI,
	})
	if err != nil {
		return nil, err
	}
	anchor := &TrustAnchor{
		keys:      newAnchorKeys(filepath.Join(directory, ca.KeyFileName), ca.NewIssuer(key, certificate)),
		directory: membersDirectory(filepath.Join(directory, ca.MembersDirectoryName)),
	}
	return anchor, errors.Join(
		ca.WriteCertificate(filepath.Join(directory, ca.CertificateFileName), certificate),
		durable.WriteFile(filepath.Join(directory, ca.TALFileName), rpki.NewTAL(certificate, locations.certificateURIs...).Marshal(),
			0o644),
		durable.CreateDirectory(string(anchor.directory), 0o755))
}

// LoadTrustAnchor opens the trust anchor that a configuration's key_file, certificate_file and
// members_directory name.
func LoadTrustAnchor(keyFile, certificateFile, directory string) (*TrustAnchor, error) {
	issuer, err := ca.LoadIssuer(keyFile, certificateFile, 0)
	if err != nil {
		return nil, err
	}
	return &TrustAnchor{keys: newAnchorKeys(keyFile, issuer), directory: membersDirectory(directory)}, nil
}

// GetCertificate returns the trust anchor's own certificate.
func (t *TrustAnchor) GetCertificate() *rpki.Certificate { return t.keys.stored.Certificate }

// ListReplicas returns the repository's addresses in the configuration with which the daemon last ran on this directory.
func (t *TrustAnchor) ListReplicas() ([]string, error) {
	return loadVersionedJSON[[]string](t.directory.joinPath(replicasFileName))
}

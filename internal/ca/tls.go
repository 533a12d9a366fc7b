package ca

import (
	"path/filepath"

	"pathseal.example/pathseal/internal/ca/tlsauthority"
)

// GetTLSIssuer returns the TLS authority of the CA's network.
func (n *Node) GetTLSIssuer() tlsauthority.Issuer {
	return tlsauthority.Issuer{Directory: filepath.Dir(n.Settings.KeyFile.String()), ReadTrust: n.Repository.ReadTrust}
}

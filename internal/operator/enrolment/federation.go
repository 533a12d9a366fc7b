package enrolment

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

// CreateFederation creates the trust anchor and the TLS root in directory.
// repositoryAddresses are the host:port at which validators reach the repository.
func CreateFederation(directory string, repositoryAddresses []string) error {
	if _, err := os.Stat(filepath.Join(directory, identity.AuthorityFileName)); err == nil {
		return config.InputErrorf("%s already holds an authority", directory)
	}
	var urls []string
	for _, address := range repositoryAddresses {
		address = strings.TrimPrefix(address, "https://")
		if err := daemon.ValidateAddress("repository address", address); err != nil {
			return &config.InputError{Err: err}
		}
		urls = append(urls, "https://"+address)
	}
	root, err := identity.NewRoot()
	if err != nil {
		return err
	}
	if _, err := ca.CreateTrustAnchor(directory, urls); err != nil {
		return err
	}
	return saveAuthority(directory, root)
}

// Federation is the authority directory of a federation.
type Federation struct {
	directory string
	anchor    *ca.TrustAnchor
}

// OpenFederation opens a directory that CreateFederation made.
func OpenFederation(directory string) (*Federation, error) {
	anchor, err := ca.LoadTrustAnchor(filepath.Join(directory, ca.KeyFileName),
		filepath.Join(directory, ca.CertificateFileName), filepath.Join(directory, ca.MembersDirectoryName))
	return &Federation{directory: directory, anchor: anchor}, err
}

// ListMembers returns the current and the revoked member certificates.
func (f *Federation) ListMembers() ([]api.Member, error) { return f.anchor.ListMembers() }

// IsMember reports whether asn has an unrevoked certificate.
func (f *Federation) IsMember(asn uint32) (bool, error) {
	members, err := f.ListMembers()
	if slices.ContainsFunc(members, func(member api.Member) bool { return member.ASN == asn && !member.Revoked }) {
		return true, nil
	}
	return false, err
}

// CertifyMember answers the request of network asn with certificates for asn and prefixes.
func (f *Federation) CertifyMember(requestPath, responsePath string, asn uint32, prefixes []netip.Prefix) error {
	return f.answerRequest(requestPath, responsePath, asn, func(requestPEM []byte, _ bool) ([]byte, error) {
		return f.anchor.CertifyMember(requestPEM, asn, prefixes)
	})
}

// RenewMember is CertifyMember for the RPKI key and the prefixes that asn already has.
func (f *Federation) RenewMember(requestPath, responsePath string, asn uint32) error {
	return f.answerRequest(requestPath, responsePath, asn, func(_ []byte, isKnownTLSKey bool) ([]byte, error) {
		if !isKnownTLSKey {
			return nil, config.InputErrorf("%s has other keys than AS%d enrolled with, so it is not a renewal", requestPath, asn)
		}
		return f.anchor.RenewMember(asn)
	})
}

func (f *Federation) answerRequest(requestPath, responsePath string, asn uint32, issueRPKI func(requestPEM []byte, isKnownTLSKey bool) ([]byte, error)) error {
	request, err := readDocument(requestPath, requestType, asn)
	if err != nil {
		return err
	}
	if err := checkOutputPath(responsePath, responseType, asn); err != nil {
		return err
	}
	tal, err := config.ReadText(filepath.Join(f.directory, ca.TALFileName), ca.MaxPEMBytes)
	if err != nil {
		return err
	}
	response := document{Type: responseType, ASN: asn, TAL: string(tal)}
	err = updateAuthority(f.directory, func(root *identity.Authority) error {
		tlsPEM, err := root.SignMember([]byte(request.TLS), asn)
		if err != nil {
			return config.NewFileError(requestPath, err)
		}
		isKnown, isRevoked := root.LookUpRequestKey([]byte(request.TLS))
		if isRevoked {
			return config.InputErrorf("%s has revoked keys: AS%d must enrol from a new directory", requestPath, asn)
		}
		rpkiPEM, err := issueRPKI([]byte(request.RPKI), isKnown)
		if err != nil {
			return err
		}
		response.RPKI, response.TLS, response.TLSRoot = string(rpkiPEM), string(tlsPEM), string(root.RootPEM())
		return root.RecordCertificate(tlsPEM)
	})
	if err != nil {
		return err
	}
	return writeDocument(responsePath, response)
}

// RevokeMember revokes the RPKI certificate and the TLS authority of network asn.
// Repeating it completes an interrupted call.
func (f *Federation) RevokeMember(asn uint32) error {
	return updateAuthority(f.directory, func(root *identity.Authority) error {
		isMember, err := f.IsMember(asn)
		if isMember {
			err = f.anchor.RevokeMember(asn)
		}
		if err != nil {
			return err
		}
		if !isMember && !root.HasMemberRecord(asn) {
			return config.InputErrorf("AS%d is not a member", asn)
		}
		return root.RevokeMember(asn)
	})
}

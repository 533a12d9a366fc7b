package enrolment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// CreateFederation creates the trust anchor and the TLS root in directory.
// repositoryAddresses are the host or host:port at which validators reach the repository.
func CreateFederation(directory string, repositoryAddresses []string) error {
	if _, err := os.Stat(filepath.Join(directory, identity.AuthorityFileName)); err == nil {
		return config.InputErrorf("%s already holds an authority", directory)
	}
	var urls []string
	for _, address := range repositoryAddresses {
		address = normalizeRepositoryAddress(address)
		if err := daemon.ValidateAddress("repository address", address); err != nil && strings.Contains(address, ":") {
			return &config.InputError{Err: err}
		}
		urls = append(urls, "https://"+address)
	}
	root, err := identity.NewRoot()
	if err != nil {
		return err
	}
	trustAnchor, err := anchor.CreateTrustAnchor(directory, urls)
	if err == nil {
		err = saveAuthority(directory, root)
	}
	if err != nil && trustAnchor != nil { // This call has created the keys, which would make its repetition fail.
		_ = os.Remove(filepath.Join(directory, identity.AuthorityFileName))
		err = errors.Join(err, os.Remove(filepath.Join(directory, ca.KeyFileName)))
	}
	return err
}

// normalizeRepositoryAddress omits the default port, which some validators refuse like any other.
func normalizeRepositoryAddress(address string) string {
	return strings.TrimSuffix(strings.TrimSuffix(strings.TrimPrefix(address, "https://"), "/"), ":443")
}

// HasIPOrPort reports whether Routinator refuses a repository address by default: it has a
// port other than 443, or its host is an IP address or localhost.
func HasIPOrPort(address string) bool {
	address = normalizeRepositoryAddress(address)
	_, err := netip.ParseAddr(address)
	return err == nil || address == "localhost" || strings.Contains(address, ":")
}

// Federation is the authority directory of a federation.
type Federation struct {
	directory string
	anchor    *anchor.TrustAnchor
}

// OpenFederation opens a directory that CreateFederation made.
// With ErrUnknownMembersDirectory, the result is valid and uses the default members directory.
func OpenFederation(directory string) (*Federation, error) {
	membersDirectory, configErr := FindMembersDirectory(directory)
	trustAnchor, err := anchor.LoadTrustAnchor(filepath.Join(directory, ca.KeyFileName),
		filepath.Join(directory, ca.CertificateFileName), membersDirectory)
	return &Federation{directory: directory, anchor: trustAnchor}, cmp.Or(err, configErr)
}

// updateRoot is updateAuthority for a root that also knows the members' keys that other hosts have certified.
func (f *Federation) updateRoot(ctx context.Context, update func(*identity.Authority) error) error {
	return updateAuthority(ctx, f.directory, func(root *identity.Authority) error {
		keys, _ := f.anchor.ListMemberTLSKeys() // An unreadable file must not stop a revocation. The trust anchor replaces it.
		root.ImportMemberKeys(keys)
		return update(root)
	})
}

// ListMembers returns the current and the revoked member certificates.
func (f *Federation) ListMembers() ([]api.Member, error) { return f.anchor.ListMembers() }

// IsMember reports whether asn has an unrevoked certificate. Only that member's file can cause an error.
func (f *Federation) IsMember(asn uint32) (bool, error) {
	members, _ := f.ListMembers() // The trust anchor raises an alarm for an unreadable file.
	if slices.ContainsFunc(members, func(member api.Member) bool { return member.ASN == asn && isUnrevoked(member) }) {
		return true, nil
	}
	return false, f.anchor.CheckMemberFile(asn)
}

func isUnrevoked(member api.Member) bool { return !member.Revoked && !member.RevocationPending }

// GetResources returns the resources in the certificate of a current member.
func (f *Federation) GetResources(asn uint32) (prefixes []netip.Prefix, additionalASNs []uint32) {
	members, _ := f.anchor.ListResources() // IsMember reports an invalid file of asn.
	return members[asn].SubtractAddresses(rpki.Resources{}),
		slices.DeleteFunc(members[asn].ListASNs(anchor.MaxMemberASNCount), func(held uint32) bool { return held == asn })
}

// CertifyMember answers the request of network asn with certificates for asn, prefixes and additionalASNs.
func (f *Federation) CertifyMember(requestPath, responsePath string, asn uint32, prefixes []netip.Prefix, additionalASNs ...uint32) error {
	return f.ReplaceMember(requestPath, responsePath, asn, prefixes, additionalASNs, anchor.KeptLists{})
}

// ReplaceMember is CertifyMember for a caller that has copied the lists in kept from GetResources. A revoked member keeps none.
func (f *Federation) ReplaceMember(
	requestPath, responsePath string, asn uint32, prefixes []netip.Prefix, additionalASNs []uint32, kept anchor.KeptLists,
) error {
	members, _ := f.ListMembers() // The trust anchor raises an alarm for an unreadable file.
	members = slices.DeleteFunc(members, func(member api.Member) bool { return member.ASN != asn })
	if (len(members) > 0 || f.anchor.IsRevocationPending(asn)) && !slices.ContainsFunc(members, isUnrevoked) {
		kept = anchor.KeptLists{}
	}
	return f.answerRequest(requestPath, responsePath, asn, func(requestPEM []byte, _, _ bool) ([]byte, error) {
		return f.anchor.ReplaceMember(requestPEM, asn, prefixes, additionalASNs, kept)
	})
}

// RenewMember is CertifyMember for the RPKI key and the prefixes that asn already has.
func (f *Federation) RenewMember(requestPath, responsePath string, asn uint32) error {
	return f.answerRequest(requestPath, responsePath, asn, func(requestPEM []byte, isKnownTLSKey, _ bool) ([]byte, error) {
		if !isKnownTLSKey {
			return nil, config.InputErrorf("%s has other keys than AS%d enrolled with, so it is not a renewal; "+
				"a restored or standby trust anchor learns of later enrolments once it is active", requestPath, asn)
		}
		return f.anchor.RenewMember(requestPEM, asn)
	})
}

// RepeatCertification is CertifyMember for a current member, whose response a failed call may not have written.
// It refuses other keys and resources than those that asn has.
func (f *Federation) RepeatCertification(
	requestPath, responsePath string, asn uint32, prefixes []netip.Prefix, additionalASNs []uint32,
) error {
	refusal := config.InputErrorf("AS%d is already a member: use 'federation renew', or --replace to change its key or prefixes", asn)
	requested := rpki.NewResources(append([]uint32{asn}, additionalASNs...), prefixes)
	return f.answerRequest(requestPath, responsePath, asn, func(requestPEM []byte, isKnownTLSKey, hasTLSRecord bool) ([]byte, error) {
		members, _ := f.anchor.ListResources() // IsMember reports an invalid file of asn.
		if hasTLSRecord && !isKnownTLSKey || !requested.Equal(members[asn]) {
			return nil, refusal
		}
		certificatePEM, err := f.anchor.RenewMember(requestPEM, asn)
		if _, isInputError := errors.AsType[*config.InputError](err); isInputError {
			return nil, refusal
		}
		return certificatePEM, err
	})
}

func (f *Federation) answerRequest(
	requestPath, responsePath string, asn uint32, issueRPKI func(requestPEM []byte, isKnownTLSKey, hasTLSRecord bool) ([]byte, error),
) error {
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
	err = f.updateRoot(context.Background(), func(root *identity.Authority) error {
		if err := visitTrustFiles(f.directory, root.CheckRootNotRetired); err != nil {
			return err
		}
		tlsPEM, err := root.SignMember([]byte(request.TLS), asn)
		if err != nil {
			return config.NewFileError(requestPath, err)
		}
		isKnown, isRevoked := root.LookUpRequestKey([]byte(request.TLS))
		if isRevoked {
			return config.InputErrorf("%s has revoked keys: AS%d must enrol from a new directory", requestPath, asn)
		}
		rpkiPEM, err := issueRPKI([]byte(request.RPKI), isKnown, root.HasUnrevokedMemberRecord(asn))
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

// RevokeMember records the revocation of every RPKI certificate and TLS authority of network asn,
// which the running trust anchor publishes. Repeating it completes an interrupted call.
func (f *Federation) RevokeMember(ctx context.Context, asn uint32) error {
	return f.updateRoot(ctx, func(root *identity.Authority) error {
		members, err := f.ListMembers()
		if !root.HasMemberRecord(asn) && !slices.ContainsFunc(members, func(member api.Member) bool { return member.ASN == asn }) {
			return errors.Join(config.InputErrorf("AS%d is not a member; a restored trust anchor learns of later members once it runs",
				asn), err)
		}
		// The daemon confirms the TLS revocation that it finds together with the RPKI one, so that is saved first.
		if err := root.RevokeMember(asn); err != nil {
			return err
		}
		if err := saveAuthority(f.directory, root); err != nil {
			return err
		}
		return f.anchor.RevokeMember(asn, root.GetMemberRevocationTime(asn))
	})
}

// WaitForRevocation reports whether the repository acknowledges a call of RevokeMember before ctx ends.
func (f *Federation) WaitForRevocation(ctx context.Context, asn uint32) bool {
	for f.anchor.IsRevocationPending(asn) {
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}

// ReplaceTLSRoot makes a new TLS root issue all later certificates, unless a replacement is in progress.
// It returns the holders that have no certificate from the new root yet.
func (f *Federation) ReplaceTLSRoot(ctx context.Context) (remaining []string, err error) {
	clients, _ := f.listFederationClients(ctx) // Only RetireTLSRoot needs the repository.
	err = updateAuthority(ctx, f.directory, func(root *identity.Authority) (err error) {
		if !root.IsReplacingRoot() {
			err = root.ReplaceRoot()
		}
		remaining = f.listPreviousRootHolders(root, clients)
		return err
	})
	return remaining, err
}

// RetireTLSRoot revokes the root that ReplaceTLSRoot has replaced, once no holder depends on it.
func (f *Federation) RetireTLSRoot(ctx context.Context) error {
	// Until ReloadInterval after its renewal, a node may still present its certificate from the old root.
	clock.Sleep(ctx, identity.ReloadInterval)
	clients, listErr := f.listFederationClients(ctx)
	return updateAuthority(ctx, f.directory, func(root *identity.Authority) error {
		if !root.IsReplacingRoot() {
			text, err := config.ReadText(GetTrustFile(f.directory), identity.MaxTrustUpdateBytes)
			if err == nil && root.ContainsRetiredRoot(text) { // An interrupted call has saved only the authority.
				return nil
			}
			return config.InputErrorf("no replacement of the TLS root is in progress")
		}
		if remaining := f.listPreviousRootHolders(root, clients); len(remaining) > 0 {
			return fmt.Errorf("these holders have certificates only from the old root; renew or revoke them first: %s",
				strings.Join(remaining, ", "))
		}
		if listErr != nil {
			return listErr
		}
		return root.RetirePreviousRoot()
	})
}

func (f *Federation) listPreviousRootHolders(root *identity.Authority, clients []identity.FederationClient) []string {
	members, _ := f.anchor.ListResources() // The trust anchor raises an alarm for an unreadable file.
	return root.ListPreviousRootHolders(clients, slices.Collect(maps.Keys(members))...)
}

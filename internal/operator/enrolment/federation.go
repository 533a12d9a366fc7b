package enrolment

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// CreateFederation creates the trust anchor and the TLS root in directory.
// repositoryAddresses are the host or host:port at which validators reach the repository.
// keyStore is the URI of the store for both keys, or empty for files.
func CreateFederation(directory string, repositoryAddresses []string, keyStore string) error {
	var urls []string
	for _, address := range repositoryAddresses {
		address = normalizeRepositoryAddress(address)
		if err := daemon.ValidateAddress("repository address", address); err != nil && strings.Contains(address, ":") {
			return &config.InputError{Err: err}
		}
		urls = append(urls, "https://"+address)
	}
	if _, err := os.Stat(directory); err != nil {
		defer func() { _ = os.Remove(directory) }() // It is empty only after a failure.
	}
	lock, err := tlsauthority.WaitForLock(context.Background(), durable.LockDirectory, directory)
	if err != nil {
		return config.NewFileError(directory, err)
	}
	defer func() { _ = lock.Close() }()
	if _, err := os.Stat(filepath.Join(directory, identity.AuthorityFileName)); err == nil {
		return config.InputErrorf("%s already holds an authority", directory)
	}
	root, err := identity.NewAuthority(identity.FederationASN, keyStore)
	if err != nil {
		return err
	}
	var trustAnchor *anchor.TrustAnchor
	if err = root.Save(directory); err == nil { // It names the key store of the trust anchor.
		trustAnchor, err = anchor.CreateTrustAnchor(directory, urls)
	}
	if err == nil {
		err = tlsauthority.Save(directory, root)
	}
	if err != nil { // The keys that this call has created would make its repetition fail.
		_ = os.Remove(filepath.Join(directory, identity.AuthorityFileName))
	}
	if err != nil && trustAnchor != nil {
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

// Federation is the authority directory of a federation. Close releases it.
type Federation struct {
	directory string
	anchor    *anchor.TrustAnchor
	// repository is nil until it is needed, or if its addresses are unknown.
	repository *publication.Client
	// connectError says why the commands use the directory's copy of the state instead of the log.
	connectError error
	// isRevocationOutdated means that the last RevokeMember could not read the log, which may have an enrolment that its request spares.
	isRevocationOutdated bool
	// justification is that of the last RevokeMember.
	justification api.Justification
}

// OpenFederation opens a directory that CreateFederation made, and reads the federation's log if the repository answers.
// With ErrUnknownMembersDirectory, the result is valid and uses the default members directory.
func OpenFederation(ctx context.Context, directory string) (*Federation, error) {
	membersDirectory, configErr := FindMembersDirectory(directory)
	trustAnchor, err := anchor.LoadTrustAnchor(filepath.Join(directory, ca.KeyFileName),
		filepath.Join(directory, ca.CertificateFileName), membersDirectory)
	if err != nil {
		return nil, err
	}
	f := &Federation{directory: directory, anchor: trustAnchor}
	f.connectToLog(ctx)
	return f, configErr
}

// ListMembers returns the current and the revoked member certificates.
func (f *Federation) ListMembers(ctx context.Context) ([]api.Member, error) {
	projection, stateErr := f.anchor.ProjectState()
	members, err := projection.ListMembers()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for index, member := range members {
		if member.RevocationPending && f.connectError == nil && f.isRevocationPublished(ctx, member.ASN) {
			members[index].Revoked, members[index].RevocationPending = true, false
		}
	}
	return members, errors.Join(stateErr, err)
}

// GetMember returns what the federation has decided or queued about asn. Only that member's files can cause an error.
func (f *Federation) GetMember(asn uint32) (federation.Member, error) {
	projection, err := f.anchor.ProjectState()
	return projection.Members[asn], errors.Join(err, projection.CheckMemberFiles(asn))
}

// ReplaceTLSRoot makes a new TLS root issue all later certificates, unless a replacement is in progress.
// It returns the holders that have no certificate from the new root yet.
func (f *Federation) ReplaceTLSRoot(ctx context.Context) (remaining []string, err error) {
	clients, _ := f.listFederationClients(ctx) // Only RetireTLSRoot needs the repository.
	leaves, _ := f.listPreviousRootLeaves(ctx, clients, 0)
	err = tlsauthority.Update(ctx, f.directory, func(root *identity.Authority) (err error) {
		if !root.IsReplacingRoot() {
			err = root.ReplaceRoot()
		}
		remaining = append(f.listPreviousRootHolders(root, clients), leaves...)
		return err
	})
	return remaining, err
}

// HasFinishedTLSRootReplacement reports whether the root has been replaced before, and no replacement is in progress.
func (f *Federation) HasFinishedTLSRootReplacement() (bool, error) {
	root, err := identity.LoadAuthority(f.directory)
	return err == nil && root.HasPredecessor() && !root.IsReplacingRoot(), err
}

// RetireTLSRoot revokes the root that ReplaceTLSRoot has replaced, once no holder depends on it.
func (f *Federation) RetireTLSRoot(ctx context.Context) error { return f.retireTLSRoot(ctx, true) }

// ForceTLSRootRetirement is RetireTLSRoot without regard to members' own holders, so that no member can keep a leaked root in use.
func (f *Federation) ForceTLSRootRetirement(ctx context.Context) error {
	return f.retireTLSRoot(ctx, false)
}

func (f *Federation) retireTLSRoot(ctx context.Context, checksMemberLeaves bool) error {
	// Until ReloadInterval after its renewal, a node may still present its certificate from the old root.
	clock.Sleep(ctx, identity.ReloadInterval)
	clients, listErr := f.listFederationClients(ctx)
	var leaves []string
	if checksMemberLeaves && listErr == nil {
		leaves, listErr = f.listPreviousRootLeaves(ctx, clients, inventoryTimeout)
	}
	return tlsauthority.Update(ctx, f.directory, func(root *identity.Authority) error {
		if !root.IsReplacingRoot() {
			text, err := config.ReadText(tlsauthority.GetTrustFile(f.directory), identity.MaxTrustUpdateBytes)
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
		if len(leaves) > 0 {
			return fmt.Errorf("these holders have credentials only from the old root, and --force would cut them off; "+
				"have them join again, issue new credentials or revoke them first: %s", strings.Join(leaves, ", "))
		}
		return root.RetirePreviousRoot()
	})
}

func (f *Federation) listPreviousRootHolders(root *identity.Authority, clients []identity.CertificateRecord) []string {
	projection, _ := f.anchor.ProjectState() // The trust anchor replaces an unreadable copy.
	certifiedASNs := slices.DeleteFunc(projection.ListASNs(), func(asn uint32) bool { return !projection.Members[asn].IsCertified() })
	// An operator whom another host has certified does not count: that host may be the intruder's.
	nodes := slices.DeleteFunc(slices.Clone(projection.Nodes), func(node identity.CertificateRecord) bool {
		return !node.Identity.Role.IsNode()
	})
	return root.ListPreviousRootHolders(slices.Concat(clients, nodes), certifiedASNs...)
}

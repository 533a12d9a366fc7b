package enrolment

import (
	"cmp"
	"context"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/hosting"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
)

// stagingDirectoryName, in the federation's directory, holds a member's keys until a hosting process has them.
const stagingDirectoryName = "staging"

// Hosts is the federation's access to the processes that host members' CAs. Close releases it.
type Hosts struct {
	federation  *Federation
	credentials *identity.Credentials
	client      *httpapi.Client
	// Addresses lists the processes that have answered, and Members what the first active one, or else the first one, has said.
	Addresses []string
	Members   []api.HostedMember
	// Unreachable has an error for each other address.
	Unreachable []error
}

// OpenHosts fails unless a hosting process answers at one of addresses.
func (f *Federation) OpenHosts(ctx context.Context, addresses []string) (*Hosts, error) {
	root, err := identity.LoadAuthority(f.directory)
	if err != nil {
		return nil, err
	}
	credentials, err := root.IssueCredentials(identity.RoleOperator, api.HostingOperatorName)
	if err != nil {
		return nil, err
	}
	h := &Hosts{federation: f, credentials: credentials}
	h.client = httpapi.NewClient(credentials, identity.AcceptRole(identity.FederationASN, identity.RoleHostedCA))
	for _, address := range addresses {
		if err := daemon.ValidateAddress("--server", address); err != nil {
			return nil, &config.InputError{Err: err}
		}
		var status api.LeaseStatus
		if err := h.sendRequest(ctx, connectTimeout, http.MethodGet, address+api.PathLease, nil, &status); err != nil {
			h.Unreachable = append(h.Unreachable, fmt.Errorf("no hosting process answers at %s: %w", address, err))
		} else if status.State == api.LeaseActive {
			h.Addresses = slices.Insert(h.Addresses, 0, address)
		} else {
			h.Addresses = append(h.Addresses, address)
		}
	}
	if len(h.Addresses) == 0 {
		return nil, errors.Join(h.Unreachable...)
	}
	return h, h.readMembers(ctx)
}

// Close closes the idle connections.
func (h *Hosts) Close() { h.client.Close() }

func (h *Hosts) sendRequest(ctx context.Context, timeout time.Duration, method, url string, input, output any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return h.client.Do(ctx, method, url, input, output)
}

func (h *Hosts) readMembers(ctx context.Context) error {
	h.Members = nil
	return h.sendRequest(ctx, commitTimeout, http.MethodGet, h.Addresses[0]+api.PathHostedMembers, nil, &h.Members)
}

func (h *Hosts) findMember(asn uint32) (member api.HostedMember) {
	if index := slices.IndexFunc(h.Members, func(member api.HostedMember) bool { return member.ASN == asn }); index >= 0 {
		return h.Members[index]
	}
	return member
}

// fetchFiles returns the latest files of member asn at any process. They are empty if it is not hosted.
func (h *Hosts) fetchFiles(ctx context.Context, asn uint32) (latest api.HostedFiles, err error) {
	for _, address := range h.Addresses {
		var files api.HostedFiles
		url := fmt.Sprint(address, api.PathHostedMembers, "/", asn)
		if err := h.sendRequest(ctx, commitTimeout, http.MethodPost, url, nil, &files); err != nil {
			return latest, fmt.Errorf("%s: %w", address, err)
		}
		if cmp.Or(cmp.Compare(files.Version, latest.Version), files.ModifiedAt.Compare(latest.ModifiedAt)) > 0 {
			latest = files
		}
	}
	return latest, nil
}

// storeFiles gives files, as the successor of previousVersion, to every process that has answered.
func (h *Hosts) storeFiles(ctx context.Context, files api.HostedFiles, previousVersion uint64) error {
	files.Version = max(previousVersion+1, uint64(time.Now().UnixMilli()))
	for _, address := range h.Addresses {
		if err := h.sendRequest(ctx, commitTimeout, http.MethodPost, address+api.PathHostedMembers, files, nil); err != nil {
			return fmt.Errorf("%s has not stored the change; repeat the command: %w", address, err)
		}
	}
	return nil
}

// updateMember lets prepare complete the member's authority directory, and uploads that. previous is what the processes have.
// After a failure the directory remains, because it may have the only copy of keys that are certified.
func (h *Hosts) updateMember(ctx context.Context, asn uint32, prepare func(directory string, previous api.HostedFiles) error) error {
	staging := filepath.Join(h.federation.directory, stagingDirectoryName)
	lock, err := tlsauthority.WaitForLock(ctx, durable.LockDirectory, staging)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	directory := filepath.Join(staging, ca.FormatMemberDirectoryName(asn))
	previous, err := h.fetchFiles(ctx, asn)
	if err != nil {
		return err
	}
	if err := prepare(directory, previous); err != nil {
		return err
	}
	files, err := hosting.ReadFiles(directory, asn)
	if err == nil {
		err = h.storeFiles(ctx, files, previous.Version)
	}
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(directory), h.waitForStart(ctx, asn))
}

// waitForStart returns once the member's CA answers requests.
func (h *Hosts) waitForStart(ctx context.Context, asn uint32) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for delay := confirmationPollInterval; ; delay = min(2*delay, time.Second) {
		err := h.readMembers(ctx)
		member := h.findMember(asn)
		if member.Ready {
			return nil
		}
		if !clock.Sleep(ctx, delay) {
			return fmt.Errorf("AS%d is hosted, but its CA at %s is not ready after %s: state %q, alarms %v: %w", asn, h.Addresses[0],
				commitTimeout, member.State, member.Alarms, cmp.Or(err, errors.New(cmp.Or(member.Error, "no error"))))
		}
	}
}

// HostMember certifies member asn with keys that the hosting processes hold, and creates those unless they exist.
func (h *Hosts) HostMember(ctx context.Context, asn uint32, change ResourceChange) error {
	return h.updateMember(ctx, asn, func(directory string, previous api.HostedFiles) (err error) {
		isHosted, err := h.stageMember(ctx, directory, asn, previous)
		if isHosted {
			defer removeOnError(directory, &err) // The processes still have the keys.
		}
		if err != nil {
			return err
		}
		exchange := Exchange{
			ASN: asn, RequestPath: filepath.Join(directory, "request.json"), ResponsePath: filepath.Join(directory, "response.json"),
		}
		if err := durable.CreateDirectory(directory, 0o700); err != nil {
			return err
		}
		if err := WriteRequest(directory, exchange.RequestPath, asn, ""); err != nil {
			return err
		}
		if err := h.federation.CertifyMember(ctx, exchange, change); err != nil {
			return err
		}
		return InstallResponse(directory, exchange.ResponsePath)
	})
}

// stageMember leaves the keys of member asn in directory, or none if it needs new ones. The processes' files are the latest if they
// belong to the current enrolment, which isHosted reports. Otherwise a failed command may have left the only copy in directory.
func (h *Hosts) stageMember(ctx context.Context, directory string, asn uint32, hosted api.HostedFiles) (isHosted bool, err error) {
	member, err := h.federation.GetMember(asn)
	if err != nil {
		return false, err
	}
	if len(hosted.Files) > 0 {
		err = h.visitFiles(ctx, hosted, func(copied string) error {
			isHosted = h.checkEnrolment(copied, asn) == nil
			return nil
		})
	}
	switch digest, _ := computeTLSKeyDigest(directory); {
	case err != nil:
		return false, err
	case isHosted:
		return true, errors.Join(os.RemoveAll(directory), hosting.WriteFiles(ctx, directory, hosted))
	case member.IsCertified() && h.checkEnrolment(directory, asn) != nil:
		return false, errors.Join(os.RemoveAll(directory),
			config.InputErrorf("AS%d is a member whose keys these processes lack: give its backup with --backup, or revoke it first", asn))
	case member.IsTLSKeyRevoked(digest):
		return false, os.RemoveAll(directory)
	}
	return false, nil
}

// visitFiles calls visit with a temporary authority directory that has files.
func (h *Hosts) visitFiles(ctx context.Context, files api.HostedFiles, visit func(directory string) error) error {
	directory, err := os.MkdirTemp(h.federation.directory, stagingDirectoryName)
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	if err := hosting.WriteFiles(ctx, directory, files); err != nil {
		return err
	}
	return visit(directory)
}

func computeTLSKeyDigest(directory string) ([]byte, error) {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return nil, err
	}
	request, err := authority.CreateRequest()
	if err != nil {
		return nil, err
	}
	return identity.ComputeRequestKeyDigest(request)
}

func removeOnError(directory string, err *error) {
	if *err != nil {
		_ = os.RemoveAll(directory) // The next command replaces what remains.
	}
}

// checkEnrolment returns an error unless directory has the TLS authority that the federation certifies for member asn.
func (h *Hosts) checkEnrolment(directory string, asn uint32) error {
	member, err := h.federation.GetMember(asn)
	if err != nil {
		return err
	}
	digest, err := computeTLSKeyDigest(directory)
	isCurrent := len(member.TLSKeys) == 0 ||
		slices.ContainsFunc(member.TLSKeys, func(key federation.TLSKey) bool { return slices.Equal(key, digest) })
	if err == nil && (!member.IsCertified() || !isCurrent || member.IsTLSKeyRevoked(digest)) {
		return config.InputErrorf("the TLS authority is not that of the current enrolment of AS%d", asn)
	}
	return err
}

func describeStagedCA(directory string, asn uint32) *ca.Config {
	return &ca.Config{
		Common: daemon.Common{DataDirectory: config.Path(directory)}, ASN: asn, KeyFile: config.Path(filepath.Join(directory, ca.KeyFileName)),
		CertificateFile: config.Path(filepath.Join(directory, ca.CertificateFileName)),
	}
}

// ImportMember gives the hosting processes the keys in a backup of the CA of member asn. They run a standby until it gets the lease.
func (h *Hosts) ImportMember(ctx context.Context, asn uint32, backupDirectory string, identities ...age.Identity) error {
	backup, rpkiBackup, err := openBackup(backupDirectory, identities)
	if err != nil {
		return err
	}
	if h.findMember(asn).State == api.LeaseActive {
		return config.InputErrorf("AS%d is already hosted, and that CA is active", asn)
	}
	return h.updateMember(ctx, asn, func(directory string, _ api.HostedFiles) (err error) {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
		defer removeOnError(directory, &err) // The backup still has the keys.
		if err := ca.RestoreBackup(describeStagedCA(directory, asn), backupDirectory, rpkiBackup); err != nil {
			return err
		}
		err = errors.Join(restoreMissingFile(backup, identity.AuthorityFileName, filepath.Join(directory, identity.AuthorityFileName)),
			restoreMissingFile(os.DirFS(h.federation.directory), ca.TALFileName, filepath.Join(directory, ca.TALFileName)))
		if err = cmp.Or(err, checkKeysAreFiles(directory)); err == nil {
			err = h.checkEnrolment(directory, asn)
		}
		if err != nil {
			return config.NewFileError(backupDirectory, err)
		}
		return nil
	})
}

// checkKeysAreFiles must precede any signature, because a member's reference to a key store would be resolved on the federation's hosts.
func checkKeysAreFiles(directory string) error {
	authority, authorityErr := identity.LoadAuthority(directory)
	key, keyErr := ca.LoadKey(filepath.Join(directory, ca.KeyFileName))
	if err := errors.Join(authorityErr, keyErr); err != nil {
		return err
	}
	if uri := cmp.Or(authority.GetKeyLocation(), authority.GetKeyStore(), keystore.GetStoreURI(key)); uri != "" {
		return fmt.Errorf("the member uses the key store %.200q, and a hosted CA needs its keys in files", uri)
	}
	return nil
}

// ExportMember writes the keys of hosted member asn as an encrypted backup without a configuration.
func (h *Hosts) ExportMember(ctx context.Context, asn uint32, backupDirectory string, recipients ...age.Recipient) error {
	if entries, _ := os.ReadDir(backupDirectory); len(entries) > 0 {
		return config.InputErrorf("%s is not empty: each backup needs a new directory", backupDirectory)
	}
	files, err := h.fetchFiles(ctx, asn)
	if err != nil {
		return err
	} else if len(files.Files) == 0 {
		return config.InputErrorf("AS%d is not hosted", asn)
	}
	return h.visitFiles(ctx, files, func(directory string) error {
		rpkiBackup, backupErr := ca.EncodeBackup(describeStagedCA(directory, asn))
		authority, authorityErr := identity.LoadAuthority(directory)
		if err := errors.Join(backupErr, authorityErr); err != nil {
			return err
		}
		return writeArchive(filepath.Join(backupDirectory, archiveName), map[string][]byte{
			rpkiBackupName: rpkiBackup, trustBackupName: authority.RootPEM(),
			identity.AuthorityFileName: files.Files[identity.AuthorityFileName], ca.TALFileName: files.Files[ca.TALFileName],
		}, recipients)
	})
}

// ReleaseMember makes the hosting processes delete the keys of member asn, if it is revoked or has moved to a CA of its own.
func (h *Hosts) ReleaseMember(ctx context.Context, asn uint32) error {
	member := h.findMember(asn)
	if member.Version == 0 {
		return config.InputErrorf("AS%d is not hosted", asn)
	}
	hasMoved := member.State == api.LeaseStandby && (member.Error == "" || h.lacksCertifiedKey(ctx, asn))
	if !hasMoved && member.State != api.HostedReleased && member.State != api.HostedRevoked {
		return fmt.Errorf("nothing was deleted, because no CA of AS%d itself is known to hold its lease: the hosted CA at %s is %s; "+
			"the member must run 'ca takeover' first", asn, h.Addresses[0], member.State)
	}
	if err := h.storeFiles(ctx, api.HostedFiles{ASN: asn}, member.Version); err != nil {
		return err
	}
	staged := filepath.Join(h.federation.directory, stagingDirectoryName, ca.FormatMemberDirectoryName(asn))
	if !hasMoved && h.checkEnrolment(staged, asn) == nil { // It may be the only copy of a new admission's keys.
		return nil
	}
	return os.RemoveAll(staged)
}

// lacksCertifiedKey reports whether member asn has only CA keys that the hosted files neither contain nor derive, such as one in a key
// store. Its own CA has then made them, and the repository does not tell the hosted one who holds the lease.
func (h *Hosts) lacksCertifiedKey(ctx context.Context, asn uint32) (isLacking bool) {
	member, memberErr := h.federation.GetMember(asn)
	files, filesErr := h.fetchFiles(ctx, asn)
	if cmp.Or(memberErr, filesErr, h.federation.connectError) != nil || !member.IsCertified() {
		return false
	}
	err := h.visitFiles(ctx, files, func(directory string) error {
		keyFile := filepath.Join(directory, ca.KeyFileName)
		stored, err := ca.LoadKey(keyFile)
		if err != nil {
			return err
		}
		isLacking = !slices.ContainsFunc(member.Enrolment.Keys.Value, func(key federation.Key) bool {
			parsed, _ := x509.ParsePKIXPublicKey(key.PublicKey)
			publicKey, isRSA := parsed.(*rsa.PublicKey)
			if !isRSA || publicKey.Equal(stored.Public()) {
				return true
			}
			_, err := ca.DeriveKey(keyFile, key.Label, publicKey)
			return !errors.Is(err, ca.ErrKeyNotDerived)
		})
		return nil
	})
	return err == nil && isLacking
}

// openBackup returns the files of a result of BackUpCA, and its rpkiBackupName.
func openBackup(backupDirectory string, identities []age.Identity) (fs.FS, []byte, error) {
	backup, err := openArchive(filepath.Join(backupDirectory, archiveName), identities)
	if errors.Is(err, fs.ErrNotExist) {
		backup = os.DirFS(backupDirectory)
	} else if err != nil {
		return nil, nil, err
	}
	rpkiBackup, err := fs.ReadFile(backup, rpkiBackupName)
	if err != nil {
		return nil, nil, config.InputErrorf("%s is not a complete CA backup: %w", backupDirectory, err)
	}
	return backup, rpkiBackup, nil
}

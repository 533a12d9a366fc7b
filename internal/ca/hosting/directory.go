package hosting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// versionFileName holds api.HostedFiles.Version in decimal, followed by releasedSuffix for a released member. It is written last.
const (
	versionFileName = "version"
	releasedSuffix  = " released"
)

// fileNames lists the files of an authority directory that api.HostedFiles has.
var fileNames = []string{ca.CertificateFileName, ca.KeyFileName, identity.AuthorityFileName, ca.TALFileName}

// readVersion returns 1 for a directory that an operator has copied, or whose first installation was interrupted.
func readVersion(directory string) (version uint64, isReleased bool) {
	content, _ := os.ReadFile(filepath.Join(directory, versionFileName))
	text, isReleased := strings.CutSuffix(strings.TrimSpace(string(content)), releasedSuffix)
	version, _ = strconv.ParseUint(text, 10, 64)
	return max(version, 1), isReleased
}

func findLastModification(directory string) (modifiedAt time.Time) {
	for _, name := range fileNames {
		if info, err := os.Stat(filepath.Join(directory, name)); err == nil {
			modifiedAt = clock.SelectLater(modifiedAt, info.ModTime())
		}
	}
	return modifiedAt
}

// ReadFiles returns the authority directory of member asn, with its Version and ModifiedAt.
func ReadFiles(directory string, asn uint32) (api.HostedFiles, error) {
	files := api.HostedFiles{ASN: asn, ModifiedAt: findLastModification(directory)}
	var isReleased bool
	if files.Version, isReleased = readVersion(directory); isReleased {
		return files, nil
	}
	files.Files = map[string][]byte{}
	for _, name := range fileNames {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			return files, err
		}
		files.Files[name] = content
	}
	return files, nil
}

// WriteFiles replaces the files of an authority directory, which it creates if necessary.
func WriteFiles(ctx context.Context, directory string, files api.HostedFiles) error {
	lock, err := tlsauthority.WaitForLock(ctx, durable.LockDirectory, directory)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	for _, name := range fileNames {
		path := filepath.Join(directory, name)
		if err := durable.WriteFile(path, files.Files[name], 0o600); err != nil {
			return err
		}
		if err := os.Chtimes(path, time.Time{}, files.ModifiedAt); err != nil {
			return err
		}
	}
	return durable.WriteFile(filepath.Join(directory, versionFileName), fmt.Appendln(nil, files.Version), 0o600)
}

// checkFiles returns an error unless a CA can start from files.
func (h *host) checkFiles(files api.HostedFiles) error {
	if names := slices.Sorted(maps.Keys(files.Files)); !slices.Equal(names, slices.Sorted(slices.Values(fileNames))) {
		return fmt.Errorf("the files are %.200q, expected %q", names, fileNames)
	}
	directory := filepath.Join(h.Settings.HostedDirectory.String(), checkDirectoryName)
	defer func() { _ = os.RemoveAll(directory) }()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for name, content := range files.Files {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return err
		}
	}
	return checkDirectory(directory, files.ASN)
}

const checkDirectoryName = ".check"

func checkDirectory(directory string, asn uint32) error {
	authority, err := identity.LoadAuthority(directory)
	if err != nil {
		return err
	}
	if authority.ASN() != asn {
		return fmt.Errorf("%s has the TLS authority of AS%d, expected AS%d", directory, authority.ASN(), asn)
	}
	if err := authority.CheckIntegrity(); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(directory, identity.AuthorityFileName), err)
	}
	_, issuerErr := ca.LoadIssuer(filepath.Join(directory, ca.KeyFileName), filepath.Join(directory, ca.CertificateFileName), asn)
	_, talErr := ca.LoadPEMFile(filepath.Join(directory, ca.TALFileName), rpki.ParseTAL)
	return cmp.Or(issuerErr, talErr)
}

// describeFileVersions returns a text that changes with any file of an authority directory.
func describeFileVersions(directory string) (text string) {
	for _, name := range fileNames {
		if info, err := os.Stat(filepath.Join(directory, name)); err == nil {
			text += fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano())
		}
	}
	return text
}

// verifyFiles is checkDirectory, which it skips while intact files are unchanged. It requires storeMutex.
func (t *tenant) verifyFiles() (err error) {
	if versions := describeFileVersions(t.getDirectory()); !t.isReleased && (versions == "" || versions != t.intactVersions) {
		if err = checkDirectory(t.getDirectory(), t.asn); err == nil {
			t.intactVersions = versions
		} else if describeFileVersions(t.getDirectory()) != versions {
			err = nil // The CA has replaced a file during the check.
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fileErr = err
	return err
}

// storeFiles applies files if they have a later Version. A standby also takes the changes that the active process has made since,
// and any process replaces a damaged copy of the same Version.
func (h *host) storeFiles(files api.HostedFiles) error {
	if files.ASN == identity.FederationASN || files.Version == 0 {
		return httpapi.Errorf(http.StatusBadRequest, "asn and version must not be 0")
	}
	h.storeMutex.Lock()
	defer h.storeMutex.Unlock()
	directory, known := h.Settings.GetAuthorityDirectory(files.ASN), h.getTenant(files.ASN)
	isSameVersion := known != nil && known.version == files.Version && (len(files.Files) == 0 || known.verifyFiles() == nil)
	switch {
	case known != nil && known.version > files.Version:
		return httpapi.Errorf(http.StatusConflict, "this process has a later version of the files of AS%d", files.ASN)
	case isSameVersion && (known.isReleased || !h.term.Load().isStandby || !files.ModifiedAt.After(findLastModification(directory))):
		return nil
	case len(files.Files) == 0:
		return h.replaceTenant(files.ASN, func() error { return h.removeFiles(files) })
	}
	if err := h.checkFiles(files); err != nil {
		return httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	if isSameVersion {
		return errors.Join(WriteFiles(h.lifetime, directory, files), known.refreshCredentials())
	}
	return h.replaceTenant(files.ASN, func() error { return WriteFiles(h.lifetime, directory, files) })
}

// removeFiles deletes every key of a member, the undelivered ones of its routers too. Only the version remains.
func (h *host) removeFiles(files api.HostedFiles) error {
	directory := h.Settings.GetAuthorityDirectory(files.ASN)
	if err := errors.Join(os.RemoveAll(h.Settings.GetMemberDataDirectory(files.ASN)), os.RemoveAll(directory)); err != nil {
		return err
	}
	content := fmt.Appendf(nil, "%d%s\n", files.Version, releasedSuffix)
	return durable.CreateMissingFile(filepath.Join(directory, versionFileName), content, 0o600)
}

// handleExport is not a GET, so that the audit log has it.
func (h *host) handleExport(request *http.Request) (api.HostedFiles, error) {
	asn, _ := strconv.ParseUint(request.PathValue("asn"), 10, 32)
	if h.getTenant(uint32(asn)) == nil {
		return api.HostedFiles{ASN: uint32(asn)}, nil
	}
	return h.exportFiles(uint32(asn))
}

func (h *host) exportFiles(asn uint32) (api.HostedFiles, error) {
	h.storeMutex.Lock()
	defer h.storeMutex.Unlock()
	return ReadFiles(h.Settings.GetAuthorityDirectory(asn), asn)
}

func listDirectory(settings *ca.Config) (asns []uint32, err error) {
	entries, err := os.ReadDir(settings.HostedDirectory.String())
	for _, entry := range entries {
		asn, _ := strconv.ParseUint(strings.TrimPrefix(entry.Name(), "as"), 10, 32)
		if asn != 0 && entry.Name() == ca.FormatMemberDirectoryName(uint32(asn)) {
			asns = append(asns, uint32(asn))
		}
	}
	return asns, err
}

// scanDirectory adds a tenant for each new directory.
func (h *host) scanDirectory() error {
	h.storeMutex.Lock()
	defer h.storeMutex.Unlock()
	asns, err := listDirectory(h.Settings)
	for _, asn := range asns {
		if h.getTenant(asn) == nil {
			_ = h.replaceTenant(asn, func() error { return nil }) // Only the change can fail.
		}
	}
	return err
}

// runScans keeps the tenants, their credentials and the alarm about them current.
func (h *host) runScans(ctx context.Context) error {
	for clock.Sleep(ctx, h.getScanInterval()) {
		h.limiter.removeIdleLimiters()
		var failures []string
		if err := h.scanDirectory(); err != nil {
			failures = append(failures, err.Error())
		}
		for _, t := range h.listTenants() {
			h.storeMutex.Lock()
			fileErr := t.verifyFiles()
			h.storeMutex.Unlock()
			if fileErr != nil {
				failures = append(failures, fmt.Sprintf("AS%d (%v)", t.asn, fileErr))
			} else if member := t.describe(); member.State == api.HostedFailed {
				failures = append(failures, fmt.Sprintf("AS%d (%s)", t.asn, member.Error))
			} else if member.State == api.HostedReleased {
				continue
			} else if err := t.refreshCredentials(); err != nil {
				failures = append(failures, fmt.Sprintf("AS%d (%v)", t.asn, err))
			}
		}
		h.Daemon.Alarms.Set(len(failures) > 0, alarmMemberFailed, daemon.SeverityCritical,
			ca.FormatAlarmText("hosted CAs cannot run, which affects no other", failures))
	}
	return nil
}

// CheckConfig checks the authority directories of a hosting process.
func CheckConfig(settings *ca.Config) error {
	asns, err := listDirectory(settings)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, asn := range asns {
		if _, isReleased := readVersion(settings.GetAuthorityDirectory(asn)); !isReleased {
			err = errors.Join(err, checkDirectory(settings.GetAuthorityDirectory(asn), asn))
		}
	}
	return err
}

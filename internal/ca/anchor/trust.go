package anchor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	// alarmTrustNotPublished (warning) means that the repository lacks a member's revoked TLS authority, or the CRL in the authority
	// directory's `ca.pem`. Action: Fix the cause in the text.
	alarmTrustNotPublished = "tls_revocations_not_published"
	// trustHeadStart is the longest that a member's revocation waits for the TLS revocation to go first.
	trustHeadStart = time.Second
)

// errSuccessionRefused means that the rest of the trust material has been exchanged.
var errSuccessionRefused = errors.New("the repository refuses a key succession; remove " + ca.SuccessionsFileName +
	" if another rollover has replaced a lost one")

// trustWriter remembers what the repository has acknowledged of the anchor's trust material.
type trustWriter struct {
	// mutex also serializes the writes of SuccessionsFileName and the locator.
	mutex        sync.Mutex
	writer       durable.TimeoutWriter
	acknowledged trustVersion
}

type trustVersion struct {
	tlsUpdate       string
	successionCount int
	revokedKeyCount int
	epoch           uint64
	// retryAt is set if the key store has not signed the supplement.
	retryAt time.Time
}

// synchronizeTrust gives the repository the TLS root's CRL, the state's revoked TLS authorities and the key successions,
// and the directory the successions that it lacks. It sends nothing if none of them has changed.
func (a *anchorDaemon) synchronizeTrust(ctx context.Context, timeout time.Duration) (err error) {
	version := trustVersion{epoch: a.GetEpoch()}
	if version.epoch == 0 {
		return errors.New("the repository has not answered yet")
	}
	defer func() { ca.SetErrorAlarm(a.Daemon.Alarms, alarmTrustNotPublished, daemon.SeverityWarning, err) }()
	var local api.Trust
	local.TLSUpdate, err = config.ReadText(identity.NewFiles(a.getAuthorityDirectory()).CAFile.String(), identity.MaxTrustUpdateBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	local.Successions, err = a.directory.loadSuccessions()
	if err != nil {
		return err
	}
	state := a.getState()
	if len(state.Successions) > len(local.Successions) {
		// A leaked former key can sign a commit, but cannot make this host derive its successor.
		if _, err := a.keys.findLatestIssuer(state.Successions); err == nil {
			local.Successions = state.Successions
		}
	}
	revokedKeys := state.ListRevokedTLSKeys()
	version.tlsUpdate, version.successionCount, version.revokedKeyCount = string(local.TLSUpdate), len(local.Successions), len(revokedKeys)
	a.trust.mutex.Lock()
	if retryAt := a.trust.acknowledged.retryAt; time.Now().Before(retryAt) {
		version.retryAt = retryAt
	}
	isAcknowledged := version == a.trust.acknowledged
	a.trust.mutex.Unlock()
	if isAcknowledged {
		return nil
	}
	supplement, retryAt := a.exportSupplement(revokedKeys)
	local.TLSUpdate, version.retryAt = slices.Concat(supplement, local.TLSUpdate), retryAt
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return a.exchangeTrust(ctx, local, version)
}

// exportSupplement only logs an error, which must not hold back the revocations of the ca_file.
func (a *anchorDaemon) exportSupplement(revokedKeys []identity.RevokedMemberKey) (supplement []byte, retryAt time.Time) {
	root, err := identity.LoadAuthority(a.getAuthorityDirectory())
	if err == nil {
		supplement, err = root.ExportSupplement(revokedKeys)
	}
	if errors.Is(err, keystore.ErrUnavailable) { // key_store_unavailable reports it.
		retryAt = time.Now().Add(retryInterval)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.Daemon.Logger.Warn("reading the members' TLS authorities failed", "error", err)
	}
	return supplement, retryAt
}

// AnnounceSuccessor commits succession while the previous key still signs the log, so that any holder of the log can restore it.
func (a *anchorDaemon) AnnounceSuccessor(ctx context.Context, succession api.Succession) error {
	_, err := a.commitEvents(ctx, func(state federation.State) []authority.Event { return state.ListSuccessionEvents(succession) })
	if err != nil {
		return err
	}
	return a.exchangeTrust(ctx, api.Trust{Successions: []api.Succession{succession}}, trustVersion{})
}

// exchangeTrust adds local, which version describes, to the repository, and stores the resulting successions.
func (a *anchorDaemon) exchangeTrust(ctx context.Context, local api.Trust, version trustVersion) error {
	if err := a.Repository.AddTrust(ctx, local); httpapi.GetStatus(err) == http.StatusBadRequest && len(local.Successions) > 0 {
		// The succession of a lost rollover must not hold back the TLS update, or the successions that replace it.
		if err := a.exchangeTrust(ctx, api.Trust{TLSUpdate: local.TLSUpdate}, trustVersion{}); err != nil {
			return err
		}
		return fmt.Errorf("%w: %w", errSuccessionRefused, err)
	} else if err != nil {
		return err
	}
	merged, err := a.Repository.ReadTrust(ctx)
	if err != nil {
		return err
	}
	a.trust.mutex.Lock()
	defer a.trust.mutex.Unlock()
	if err := a.storeSuccessions(merged.Successions); err != nil {
		return err
	}
	a.trust.acknowledged = version
	return nil
}

// storeSuccessions requires trust.mutex. It checks the locator even if the successions are stored, since a restore can have replaced it.
func (a *anchorDaemon) storeSuccessions(successions []api.Succession) error {
	stored, err := a.directory.loadSuccessions()
	if err != nil || len(successions) < max(len(stored), 1) {
		return err
	}
	path := a.directory.joinPath(ca.SuccessionsFileName)
	isStored := slices.EqualFunc(successions, stored, func(x, y api.Succession) bool { return bytes.Equal(x.Next, y.Next) })
	err = a.trust.writer.RunWrite(path, func() error {
		if err := a.writeLocator(successions[len(successions)-1]); err != nil || isStored {
			return err
		}
		return writeVersionedJSON(path, successions)
	})
	if err != nil && isStored { // The confirmation of a revocation does not depend on the locator.
		a.Daemon.Logger.Warn("updating the trust anchor locator failed", "error", err)
		return nil
	}
	return err
}

// writeLocator makes TALFileName locate the next key of succession at the same hosts.
func (a *anchorDaemon) writeLocator(succession api.Succession) error {
	path := filepath.Join(a.getAuthorityDirectory(), ca.TALFileName)
	tal, talErr := ca.LoadPEMFile(path, rpki.ParseTAL)
	next, nextErr := rpki.ParseCertificate(succession.Next)
	if err := errors.Join(talErr, nextErr); err != nil || bytes.Equal(tal.SPKI, next.RawSubjectPublicKeyInfo) {
		return err
	}
	// The repository is not trusted to name the key: this anchor must be able to derive it.
	if _, err := a.keys.deriveIssuer(next); err != nil {
		return err
	}
	locator, err := ca.BuildSuccessorLocator(tal, next)
	if err != nil {
		return config.NewFileError(path, err)
	}
	return durable.WriteFile(path, locator, 0o644)
}

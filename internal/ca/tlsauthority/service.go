package tlsauthority

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// alarmOperatorExpiring (warning) means that the credentials of the named operators or viewers expire within 30 days. Action: Have them
	// run a command, or revoke them.
	alarmOperatorExpiring = "tls_operator_expiring"
	// alarmPreviousRoot (warning) means that the named holders have no credentials from the new TLS root. Action: Have them join again, issue
	// new ones, or revoke them.
	alarmPreviousRoot   = "tls_previous_root_in_use"
	maxNamedHolderCount = 8
)

// Log is the inventory in the log of the CA's network.
type Log interface {
	// GetInventory reports whether the log has started and has been read.
	GetInventory() (inventory identity.Inventory, hasLog bool)
	// AddRecords commits those of records that the inventory lacks.
	AddRecords(ctx context.Context, records ...identity.CertificateRecord) error
}

// Repository is the part of publication.Client that a Service uses.
type Repository interface {
	AddTrust(context.Context, api.Trust) error
	WatchRenewalRequests() <-chan struct{}
	ListRenewalRequests(context.Context) ([]identity.RenewalRequest, error)
	PutRenewalAnswers(context.Context, []api.RenewalAnswer) error
}

// Service is what an active CA does for its network's certificates: it renews them, lists them, and warns of the expiry of operators'.
type Service struct {
	Issuer
	Daemon     *daemon.Daemon
	Repository Repository
	Log        Log
	// RenewMembership is set at the trust anchor. It fails unless applicant is the TLS authority of a current member.
	RenewMembership func(ctx context.Context, applicant identity.Applicant) error
	Cycle           time.Duration
	// IsHosted means that no command issues certificates in the directory.
	IsHosted bool
	// RevocationPending, unless nil, is signalled when the directory has a revocation that the repository has not confirmed.
	RevocationPending chan<- struct{}

	renewalMutex sync.Mutex
}

// RegisterHandlers adds the renewal and the list to the daemon's API.
func (s *Service) RegisterHandlers() {
	httpapi.HandleQuery(s.Daemon.Mux, "POST "+api.PathTLSRenewal, httpapi.AllowPublic, s.handleRenewal)
	httpapi.HandleQuery(s.Daemon.Mux, "GET "+api.PathTLSCertificates, httpapi.AllowRead, func(*http.Request) ([]api.TLSCertificate, error) {
		authority, err := s.loadKnownAuthority()
		if err != nil {
			return nil, err
		}
		return s.listCertificates(authority), nil
	})
}

// Run answers the queued requests, and reviews the certificates once per cycle, until ctx ends.
// It also reviews them after each change of the authority file, because the retirement of a root relies on the log.
func (s *Service) Run(ctx context.Context) error {
	review := time.After(min(s.Cycle, time.Minute))
	var filePoll <-chan time.Time
	if !s.IsHosted {
		filePoll = time.Tick(identity.ReloadInterval)
	}
	var reviewedFile fs.FileInfo
	for {
		var err error
		select {
		case <-s.Repository.WatchRenewalRequests():
			err = s.answerQueue(ctx)
		case <-review:
			err = s.reviewCertificates(ctx)
			review = time.After(max(s.Cycle, time.Second))
		case <-filePoll:
			reviewedFile, err = s.reviewChangedFile(ctx, reviewedFile, s.reviewCertificates)
		case <-ctx.Done():
			return nil
		}
		s.logFailure(ctx, err)
	}
}

// RunStandby gives the log what commands have issued in a standby's directory, such as its own credentials, until ctx ends.
// It needs only Issuer.Directory, Daemon and Log.
func (s *Service) RunStandby(ctx context.Context) error {
	var recordedFile fs.FileInfo
	for clock.Sleep(ctx, identity.ReloadInterval) {
		var err error
		recordedFile, err = s.reviewChangedFile(ctx, recordedFile, func(ctx context.Context) error {
			authority, err := identity.LoadAuthority(s.Directory)
			if err != nil {
				return err
			}
			return s.recordCertificates(ctx, authority)
		})
		s.logFailure(ctx, err)
	}
	return nil
}

func (s *Service) logFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) {
		s.Daemon.Logger.Warn("the work on the TLS certificates failed, and is repeated", "error", err)
	}
}

// reviewChangedFile returns the version of the authority file that needs no further review. previous is the last result, or nil.
func (s *Service) reviewChangedFile(ctx context.Context, previous fs.FileInfo, review func(context.Context) error) (fs.FileInfo, error) {
	file, _ := os.Stat(filepath.Join(s.Directory, identity.AuthorityFileName)) // The periodic review reports an unreadable file.
	if file == nil || previous != nil && os.SameFile(file, previous) && file.ModTime().Equal(previous.ModTime()) {
		return previous, nil
	}
	if s.Daemon.Credentials.Identity().IsFederation() { // Its commands read the directory itself.
		return file, nil
	}
	if _, hasLog := s.Log.GetInventory(); !hasLog {
		return previous, nil
	}
	err := review(ctx)
	if _, isInvalid := errors.AsType[*config.InputError](err); err != nil && !isInvalid {
		return previous, err
	}
	return file, err
}

// loadKnownAuthority returns the authority with the revocations that the process and the directory have.
func (s *Service) loadKnownAuthority() (*identity.Authority, error) {
	return loadAuthority(s.Directory, s.Daemon.Credentials.GetTrustUpdate())
}

// LoadRoots returns the content of a holder's ca_file, with the revocations that the process and the directory have.
func (s *Service) LoadRoots() ([]byte, error) {
	authority, err := s.loadKnownAuthority()
	if err != nil {
		return nil, err
	}
	return authority.RootPEM(), nil
}

// reviewCertificates sets the alarms, and gives the log what commands have issued in the directory, so that every host knows it.
func (s *Service) reviewCertificates(ctx context.Context) error {
	authority, err := identity.LoadAuthority(s.Directory)
	if err != nil || !authority.IsCertified() {
		return err
	}
	listHolders := func() (expiring, outdated []string) {
		for _, holder := range authority.ListPreviousRootLeaves(s.mergeInventory(authority), authority.SelectRevoked()) {
			outdated = append(outdated, fmt.Sprintf("%s %q", holder.Role, holder.Name))
		}
		return listExpiringOperators(s.listCertificates(authority)), outdated
	}
	expiring, outdated := listHolders()
	if len(expiring)+len(outdated) > 0 { // Only then is it worth parsing the revocations of the whole federation.
		if authority, err = s.loadKnownAuthority(); err != nil {
			return err
		}
		expiring, outdated = listHolders()
	}
	formatNames := func(names []string) string { return strings.Join(names[:min(len(names), maxNamedHolderCount)], ", ") }
	s.Daemon.Alarms.Set(len(outdated) > 0, alarmPreviousRoot, daemon.SeverityWarning,
		fmt.Sprintf("%d holders must join again, or get new credentials, before the federation retires its previous TLS root: %s",
			len(outdated), formatNames(outdated)))
	s.Daemon.Alarms.Set(len(expiring) > 0, alarmOperatorExpiring, daemon.SeverityWarning,
		fmt.Sprintf("%d operators and viewers must use their credentials at this CA, or get new ones, before they expire: %s",
			len(expiring), formatNames(expiring)))
	return s.recordCertificates(ctx, authority)
}

// recordCertificates gives the log the records that only authority has.
func (s *Service) recordCertificates(ctx context.Context, authority *identity.Authority) error {
	inventory, hasLog := s.Log.GetInventory()
	missing := inventory.ListMissing(authority.ListLeafRecords(), time.Now())
	if !hasLog || len(missing) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	return s.Log.AddRecords(ctx, missing...)
}

// mergeInventory returns the log's inventory with the records that only authority has.
func (s *Service) mergeInventory(authority *identity.Authority) identity.Inventory {
	inventory, _ := s.Log.GetInventory()
	for _, record := range inventory.ListMissing(authority.ListLeafRecords(), time.Now()) {
		inventory = inventory.AddRecord(record, time.Now())
	}
	return inventory
}

// listCertificates returns the authority's own certificate, and then the others by identity and expiry.
func (s *Service) listCertificates(authority *identity.Authority) (certificates []api.TLSCertificate) {
	isRevoked, own := authority.SelectRevoked(), authority.GetSchedule()
	for _, record := range s.mergeInventory(authority) {
		schedule := record.GetSchedule()
		schedule.Lifetime = min(schedule.Lifetime, own.Lifetime)
		certificate := describeSchedule(record.Identity, schedule)
		certificate.Key = hex.EncodeToString(record.KeyDigest)
		if isRevoked(record) {
			certificate.State, certificate.RenewalDueAt = api.TLSRevoked, time.Time{}
		}
		certificates = append(certificates, certificate)
	}
	slices.SortFunc(certificates, func(x, y api.TLSCertificate) int {
		return cmp.Or(cmp.Compare(x.Role, y.Role), cmp.Compare(x.Name, y.Name), x.ExpiresAt.Compare(y.ExpiresAt))
	})
	own.NoRenewal = authority.ASN() == identity.FederationASN
	return slices.Insert(certificates, 0, describeSchedule(identity.Identity{ASN: authority.ASN(), Role: api.RoleAuthority}, own))
}

func describeSchedule(holder identity.Identity, schedule identity.Schedule) api.TLSCertificate {
	certificate := api.TLSCertificate{Identity: holder, State: api.TLSValid, ExpiresAt: schedule.ExpiresAt}
	if schedule.IsExpired() {
		certificate.State = api.TLSExpired
		return certificate
	} else if schedule.IsExpiring() {
		certificate.State = api.TLSExpiring
	}
	if !schedule.NoRenewal {
		certificate.RenewalDueAt = schedule.GetRenewalTime()
	}
	return certificate
}

// listExpiringOperators names each operator and viewer that has an expiring certificate and no other. A node raises its own alarm.
func listExpiringOperators(certificates []api.TLSCertificate) (names []string) {
	isCovered := map[identity.Identity]bool{}
	for _, certificate := range certificates {
		isCovered[certificate.Identity] = isCovered[certificate.Identity] || certificate.State == api.TLSValid
	}
	for _, certificate := range slices.Backward(certificates) {
		if certificate.State == api.TLSExpiring && !certificate.Role.IsNode() && certificate.Name != "" && !isCovered[certificate.Identity] {
			isCovered[certificate.Identity] = true
			names = append(names, fmt.Sprintf("%s %q at %s", certificate.Role, certificate.Name, certificate.ExpiresAt.Format(time.RFC3339)))
		}
	}
	return names
}

package ca

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ca/tlsrevocation"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// instance is what the CA of one network keeps when it changes between active and standby. A process has one, or hosts many.
type instance struct {
	role Role
	// hosting is nil for a CA that has the process to itself.
	hosting    *Hosting
	loadConfig func() (*Config, error)
	openDaemon func(*Node) (*daemon.Daemon, error)
	ConfigPath string
	// Settings is the configuration at start. Use it only for settings that a reload cannot change.
	Settings *Config
	// files is the result of the last successful load.
	files atomic.Pointer[loadedFiles]
	Lease *lease.Renewer
	// Ledger is read by the standby too, which can therefore order the requests that it gets after a takeover.
	Ledger *follower.Follower
	keys   *keyRing
	// objectKeys has a key ready before the standby takes over.
	objectKeys *publisher.ObjectKeySource
	tlsWriter  durable.TimeoutWriter
	// wasActive means that the process has held the lease.
	wasActive atomic.Bool
}

// Node is what the trust anchor and a member share, for one period as active or as standby CA.
type Node struct {
	*instance
	Daemon        *daemon.Daemon
	Repository    *publication.Client
	Publisher     *publisher.Publisher
	keyRollover   *keyRollover
	leaseFile     *StateFile[lease.State]
	isUncertified atomic.Bool
	// tlsRevocationPending wakes a hosted CA's publishTLSRevocations.
	tlsRevocationPending chan struct{}
}

// loadedFiles is the configuration file with the files that it names. It is immutable.
type loadedFiles struct {
	*LoadedConfig
	issuer *rpki.Issuer
	// What previous has need not be within the resources: the CA stores a certificate without a removed prefix or ASN by itself.
	previous memberlog.Version
}

// Role is the part of a daemon that differs between the trust anchor and a member's CA.
type Role struct {
	// Run calls Node.RunTasks, and returns its result.
	Run func(context.Context, *Node) error
	// RunStandby, if set, is a further task of a process without the lease.
	RunStandby func(context.Context, *Node) error
	// OpenStandby, if set, runs before the tasks of a process without the lease. It sets the reload hook, and returns further tasks.
	OpenStandby func(context.Context, *Node) ([]func(context.Context) error, error)
	// IsCertificateSerial is publisher.Options.IsCertificateSerial.
	IsCertificateSerial func(serial string) bool
}

// Roles holds the role for each value of Config.TrustAnchor.
type Roles struct{ TrustAnchor, Member Role }

// Run runs the CA that configPath describes until ctx ends or the process is signalled.
func (r Roles) Run(ctx context.Context, configPath string) error {
	settings, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	keystore.FixTimeouts() // An emergency must not wait for a key store.
	// Signals keep their meaning between two nodes.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	_, stopReloads := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stopReloads()
	i := &instance{
		role: r.Member, ConfigPath: configPath, objectKeys: publisher.NewObjectKeySource(),
		loadConfig: func() (*Config, error) { return LoadConfig(configPath) },
		openDaemon: func(n *Node) (*daemon.Daemon, error) { return daemon.New(identity.RoleCA, n.Settings.Common) },
	}
	defer i.objectKeys.Close()
	if settings.TrustAnchor {
		i.role = r.TrustAnchor
	}
	return i.run(ctx)
}

func (i *instance) run(ctx context.Context) error {
	files, err := loadFiles(i.ConfigPath, i.loadConfig)
	if err != nil {
		return err
	}
	// A crash in saveIssuer leaves a copy of the key. A directory that has become read-only must not prevent the start.
	_ = durable.RemoveTemporaryCopies(files.KeyFile.String())
	i.Settings, i.keys = files.Config, newKeyRing(files.Config, files.issuer)
	i.Ledger = follower.New(filepath.Join(files.DataDirectory.String(), ledgerFileName), files.ASN)
	i.files.Store(files)
	for {
		// A new node starts from the disk and the repository, so nothing survives from an earlier lease.
		if err := (&Node{instance: i, tlsRevocationPending: make(chan struct{}, 1)}).runRole(ctx); !errors.Is(err, lease.ErrRoleChanged) {
			return err
		}
	}
}

func (n *Node) runRole(ctx context.Context) (err error) {
	n.Daemon, err = n.openDaemon(n)
	if err != nil {
		return err
	}
	defer n.Daemon.Close()
	credentials := n.Daemon.Credentials
	cycle := n.Settings.Cycle.Duration()
	if err := n.Settings.CheckIdentity(credentials.Identity()); err != nil {
		return config.NewFileError(n.ConfigPath, err)
	}
	if n.IsHosted() {
		n.Repository = n.hosting.Watch.NewClient(credentials)
	} else {
		n.Repository = publication.NewClient(credentials, n.Settings.Repository, cycle)
	}
	defer n.Repository.Close()
	n.Ledger.SetRepository(n.Repository)
	if err := errors.Join(n.openLease(), n.openPublisher()); err != nil {
		return err
	}
	n.openKeyRollover()
	n.Daemon.SendRenewal = n.sendOwnRenewal
	if n.Lease.GetStatus().State == api.LeaseStandby {
		return n.runStandby(ctx)
	}
	n.Daemon.AddReadyCondition(func() bool { return !n.isUncertified.Load() && n.Publisher.GetStatus().IsInitialized })
	n.registerMetrics()
	n.keyRollover.registerHandlers()
	return n.role.Run(ctx, n)
}

func (n *Node) openPublisher() error {
	file := NewStateFile[publisher.State](n.Settings, publicationFileName, n.Daemon.Alarms, alarmPublicationStateNotSaved)
	state, err := file.LoadState()
	files := n.files.Load()
	cycle := n.Settings.Cycle.Duration()
	n.Publisher = publisher.New(publisher.Options{
		Client: n.Repository, Issuer: files.issuer, Cycle: cycle, ManifestLifetime: n.Settings.ManifestLifetime.Duration(),
		ReadBackInterval: max(rollover.ReadBackCycles*cycle, time.Minute), Alarms: n.Daemon.Alarms, State: state, SaveState: file.SaveState,
		ObjectKeys:          n.objectKeys,
		PrepareIssuers:      n.keys.refreshIssuers,
		IsCertificateSerial: n.role.IsCertificateSerial,
	})
	return err
}

// GetIssuer returns the CA's current key and certificate.
func (n *Node) GetIssuer() *rpki.Issuer { return n.Publisher.GetIssuer() }

// RunTasks runs the daemon with the role's tasks until ctx ends or the lease changes its holder.
func (n *Node) RunTasks(ctx context.Context, recoverOwner publisher.RecoverFunc, tasks ...func(context.Context) error) error {
	recoverAndConfirm := func(ctx context.Context, readBack publisher.ReadBack) error {
		n.wasActive.Store(true)
		if err := n.Ledger.Synchronize(ctx); err != nil {
			return err
		}
		err := recoverOwner(ctx, readBack)
		if err == nil {
			n.Lease.ConfirmRecovery()
		}
		return err
	}
	runPublisher := func(ctx context.Context) error { return n.Publisher.Run(ctx, n.Lease.WaitForLease, recoverAndConfirm) }
	tasks = append(tasks, n.followLedger, n.holdFederationLog, n.watchExpiry, n.renewMembership, n.watchKeyStore)
	return n.Daemon.Run(ctx, append(tasks, n.runLease, n.keyRollover.runSteps, n.publishTLSRevocations, runPublisher)...)
}

func (n *Node) publishTLSRevocations(ctx context.Context) error {
	if n.IsHosted() {
		tlsrevocation.RunHosted(ctx, n.Daemon, n.Repository, n.tlsRevocationPending, filepath.Dir(n.Settings.KeyFile.String()))
		return nil
	}
	getEpoch := func() uint64 { return n.Lease.GetStatus().Epoch }
	return tlsrevocation.Run(ctx, n.Daemon, n.Repository, getEpoch, filepath.Dir(n.Settings.KeyFile.String()), &n.tlsWriter)
}

// GetLoadedConfig returns the result of the last successful load.
func (n *Node) GetLoadedConfig() *LoadedConfig { return n.files.Load().LoadedConfig }

// CheckConfig checks a configuration file and the key, certificate and ROA files that it names.
func CheckConfig(configPath string) error {
	files, err := loadFiles(configPath, func() (*Config, error) { return LoadConfig(configPath) })
	if err != nil {
		return err
	}
	// Only the CA's user can read the file. Without it, everything must be within the resources.
	applied, _ := NewStateFile[AppliedVersion](files.Config, AppliedVersionFileName, nil, "").LoadState()
	if applied.EnrolmentSKI == files.issuer.Certificate.GetEnrolmentSKI() {
		files.previous = applied.Version
	}
	return files.checkResources()
}

// CheckIdentity returns an error unless the holder of the TLS certificate can run this CA.
func (c *Config) CheckIdentity(holder identity.Identity) error {
	if holder.ASN != c.ASN {
		return fmt.Errorf("the TLS certificate is for %s, which is another network", holder)
	}
	return nil
}

// loadFiles accepts ROAs that cannot be published: they must not keep a CA from starting and revoking.
func loadFiles(configPath string, loadConfig func() (*Config, error)) (*loadedFiles, error) {
	sources := SourceFiles{}
	sources.addFile(configPath)
	settings, err := loadConfig()
	if err != nil {
		return nil, err
	}
	issuer, err := LoadIssuer(settings.KeyFile.String(), settings.CertificateFile.String(), settings.ASN)
	if err != nil {
		return nil, err
	}
	files := &loadedFiles{LoadedConfig: newLoadedConfig(settings), issuer: issuer}
	sources.addFile(settings.ROAFile.String())
	files.Sources = sources
	return files, files.loadPayloads()
}

// SetReloadHook makes a reload call apply once every file has been read and checked.
func (n *Node) SetReloadHook(apply func(*LoadedConfig) error) {
	n.Daemon.SetReloadHook(func() error {
		files, err := loadFiles(n.ConfigPath, n.loadConfig)
		if err != nil {
			return err
		}
		if setting := config.FindRestartSetting(n.Settings, files.Config); setting != "" {
			return config.InputErrorf("%s: changing %s requires a restart", n.ConfigPath, setting)
		}
		if files.issuer.Certificate.GetEnrolmentSKI() != n.GetEnrolmentSKI() {
			return config.InputErrorf("%s: a certificate_file of another enrolment requires a restart", n.ConfigPath)
		}
		previous := n.files.Load()
		isFileNewer := files.issuer.Certificate.NotBefore.After(n.GetIssuer().Certificate.NotBefore) &&
			!files.issuer.Certificate.Equal(previous.issuer.Certificate.Certificate)
		if !isFileNewer {
			files.previous = previous.Version
		}
		published := *files // certificate_file may be older than the published certificate.
		published.issuer = n.GetIssuer()
		if err := files.checkResources(); err != nil && (isFileNewer || published.checkResources() != nil) {
			return err
		}
		if err := apply(files.LoadedConfig); err != nil {
			return err
		}
		n.files.Store(files)
		n.keys.setStored(files.issuer, files.CertificateFile.String())
		return nil
	})
}

// GetEnrolmentSKI identifies the CA's enrolment. If it changes, the earlier certificates are void.
func (n *Node) GetEnrolmentSKI() model.SKI { return n.GetIssuer().Certificate.GetEnrolmentSKI() }

// AcknowledgementTimeout bounds a request's wait for the repository, and the wait of a long-poll.
const AcknowledgementTimeout = 25 * time.Second

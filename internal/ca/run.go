package ca

import (
	"context"
	"errors"
	"os/signal"
	"reflect"
	"sync/atomic"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// process is what a CA keeps when it changes between active and standby.
type process struct {
	configPath string
	// settings is the configuration at start. Use it only for settings that a reload cannot change.
	settings *Config
	// files is the result of the last successful load.
	files atomic.Pointer[loadedFiles]
	lease *lease.Keeper
	keys  *keyRing
	// wasActive means that the process has held the lease.
	wasActive atomic.Bool
	// wasStandby means that it has waited for another process's lease.
	wasStandby bool
}

// node is what the trust anchor and a member share, for one period as active or as standby CA.
type node struct {
	*process
	daemon        *daemon.Daemon
	repository    *publication.Client
	publisher     *publisher.Publisher
	gates         *gateWatcher
	keyRollover   *keyRollover
	leaseFile     *stateFile[lease.State]
	isUncertified atomic.Bool
}

// loadedFiles is the configuration file with the files that it names. It is immutable.
type loadedFiles struct {
	*memberSettings
	issuer   *rpki.Issuer
	payloads []publisher.Payload
}

// Run runs the CA that configPath describes until ctx ends or the process is signalled.
func Run(ctx context.Context, configPath string) error {
	files, err := loadFiles(configPath)
	if err != nil {
		return err
	}
	// Signals keep their meaning between two nodes.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	_, stopReloads := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stopReloads()
	p := &process{configPath: configPath, settings: files.Config, keys: newKeyRing(files.Config, files.issuer)}
	p.files.Store(files)
	for {
		// A new node starts from the disk and the repository, so nothing survives from an earlier lease.
		if err := (&node{process: p}).runRole(ctx); !errors.Is(err, lease.ErrRoleChanged) {
			return err
		}
	}
}

func (n *node) runRole(ctx context.Context) (err error) {
	if n.daemon, err = daemon.New(identity.RoleCA, n.settings.Common); err != nil {
		return err
	}
	defer n.daemon.Close()
	credentials, cycle := n.daemon.Credentials, n.settings.Cycle.Duration()
	if holder := credentials.Identity(); holder.ASN != n.settings.ASN {
		return config.InputErrorf("%s: the TLS certificate is for %s, which is another network", n.configPath, holder)
	}
	n.repository = publication.NewClient(credentials, n.settings.Repository, cycle)
	defer n.repository.Close()
	if err := errors.Join(n.openLease(), n.openPublisher()); err != nil {
		return err
	}
	n.openKeyRollover()
	if n.lease.GetStatus().State == api.LeaseStandby {
		return n.runStandby(ctx)
	}
	client := httpapi.NewClient(credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	n.gates = newGateWatcher(n, report.NewClient(client.HTTP, n.settings.Repository, cycle))
	n.daemon.AddReadyCondition(func() bool { return !n.isUncertified.Load() && n.publisher.GetStatus().IsInitialized })
	n.registerMetrics()
	n.keyRollover.registerHandlers()
	if n.settings.TrustAnchor {
		return n.runTrustAnchor(ctx)
	}
	return n.runMember(ctx, n.files.Load().memberSettings)
}

func (n *node) openPublisher() error {
	file := newStateFile[publisher.State](n.settings, publicationFileName, n.daemon.Alarms, alarmPublicationStateNotSaved)
	state, err := file.loadState()
	files, cycle := n.files.Load(), n.settings.Cycle.Duration()
	n.publisher = publisher.New(publisher.Options{
		Client: n.repository, Issuer: files.issuer, Cycle: cycle, ManifestLifetime: n.settings.ManifestLifetime.Duration(),
		ReadBackInterval: max(rollover.ReadBackCycles*cycle, time.Minute), Alarms: n.daemon.Alarms, State: state, SaveState: file.saveState,
		PrepareIssuers:      n.keys.refreshIssuers,
		KeepsPublishedROAs:  n.wasStandby,
		IsCertificateSerial: func(serial string) bool { return n.settings.TrustAnchor || extractSerialTag(serial) != "" },
	})
	n.setRoster(files.Routers)
	n.setROAs(files)
	return err
}

func (n *node) setROAs(files *loadedFiles) {
	if !files.TrustAnchor {
		n.publisher.SetROAs(files.payloads)
	}
}

// getIssuer returns the CA's current key and certificate.
func (n *node) getIssuer() *rpki.Issuer { return n.publisher.GetIssuer() }

func (n *node) runTasks(ctx context.Context, runOwner func(context.Context) error, recoverOwner publisher.RecoverFunc, applyEvidence evidenceFunc) error {
	recoverAndConfirm := func(ctx context.Context, readBack publisher.ReadBack) error {
		n.wasActive.Store(true)
		err := recoverOwner(ctx, readBack)
		if err == nil {
			n.lease.ConfirmRecovery()
		}
		return err
	}
	return n.daemon.Run(ctx, runOwner, n.watchExpiry, n.runLease, n.keyRollover.runSteps,
		func(ctx context.Context) error { return n.publisher.Run(ctx, n.lease.WaitForLease, recoverAndConfirm) },
		func(ctx context.Context) error {
			n.lease.WaitForLease(ctx) // A query replaces the probes of the lease's holder.
			return n.gates.runQueries(ctx, applyEvidence)
		})
}

// CheckConfig checks a configuration file and the key, certificate and ROA files that it names.
func CheckConfig(configPath string) error {
	files, err := loadFiles(configPath)
	if err != nil {
		return err
	}
	return files.checkResources()
}

// loadFiles accepts ROAs that cannot be published: they must not keep a CA from starting and revoking.
func loadFiles(configPath string) (*loadedFiles, error) {
	settings, err := LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	issuer, err := loadIssuer(settings.KeyFile.String(), settings.CertificateFile.String(), settings.ASN)
	if err != nil {
		return nil, err
	}
	payloads, err := loadPayloads(settings)
	return &loadedFiles{&memberSettings{Config: settings}, issuer, payloads}, err
}

// setReloadHook makes a reload call apply once every file has been read and checked.
func (n *node) setReloadHook(apply func(*memberSettings) error) {
	n.daemon.SetReloadHook(func() error {
		files, err := loadFiles(n.configPath)
		if err != nil {
			return err
		}
		isSameEnrolment := files.issuer.Certificate.GetEnrolmentSKI() == n.getIssuer().Certificate.GetEnrolmentSKI()
		if !isSameEnrolment || !reflect.DeepEqual(files.selectFixedSettings(), n.settings.selectFixedSettings()) {
			return config.InputErrorf("%s: a reload can change only [[router]], [[roa]], roa_file, certificate_file, "+
				"key_lifetime, freeze and silence_timeout; other changes need a restart", n.configPath)
		}
		if err := files.checkResources(); err != nil {
			return err
		}
		files.inheritRemovals(n.files.Load().memberSettings, time.Now())
		if err := apply(files.memberSettings); err != nil {
			return err
		}
		n.files.Store(files)
		n.keys.setStored(files.issuer)
		n.setROAs(files)
		return nil
	})
}

// selectFixedSettings returns the settings that a reload cannot change.
func (c *Config) selectFixedSettings() Config {
	return Config{
		Common: c.Common, TrustAnchor: c.TrustAnchor, ASN: c.ASN, Repository: c.Repository,
		EventLogFile: c.EventLogFile, ManifestLifetime: c.ManifestLifetime, MembersDirectory: c.MembersDirectory,
	}
}

package ca

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// node is what the trust anchor and a member share.
type node struct {
	configPath string
	// settings is the configuration at start. Use it only for settings that a reload cannot change.
	settings  *Config
	daemon    *daemon.Daemon
	issuer    *rpki.Issuer
	publisher *publisher
	gates     *gateWatcher
	// certificateExpiresAt follows renewals of the CA's own certificate, in Unix seconds.
	certificateExpiresAt atomic.Int64
}

// Run runs the CA that configPath describes until ctx ends or the process is signalled.
func Run(ctx context.Context, configPath string) error {
	loaded, issuer, err := loadSettings(configPath)
	if err != nil {
		return err
	}
	process, err := daemon.New(identity.RoleCA, loaded.Common)
	if err != nil {
		return err
	}
	defer process.Close()
	if holder := process.Credentials.Identity(); holder.ASN != loaded.ASN {
		return config.InputErrorf("%s: the TLS certificate is for %s, which is another network", configPath, holder)
	}
	client := httpapi.NewClient(process.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	n := &node{configPath: configPath, settings: loaded.Config, daemon: process, issuer: issuer}
	n.certificateExpiresAt.Store(issuer.Certificate.NotAfter.Unix())
	repository := repositoryClient{publication.NewClient(process.Credentials, loaded.Repository, loaded.Cycle.Duration()), issuer.Certificate.RepositoryURI}
	defer repository.Close()
	if n.publisher, err = newPublisher(loaded.Config, issuer, repository, process.Alarms); err != nil {
		return err
	}
	n.gates = &gateWatcher{
		client: report.NewClient(client.HTTP, loaded.Repository, loaded.Cycle.Duration()),
		cycle:  loaded.Cycle.Duration(), alarms: process.Alarms, publisher: n.publisher, orders: newMailbox[gateOrder](),
	}
	n.registerMetrics()
	if loaded.TrustAnchor {
		return n.runTrustAnchor(ctx)
	}
	return n.runMember(ctx, loaded)
}

func (n *node) runTrustAnchor(ctx context.Context) error {
	anchor := newAnchorDaemon(n)
	n.setReloadHook(func(*memberSettings) error { return anchor.orderPublication() })
	return n.runTasks(ctx, anchor.watchDirectory, anchor.recoverMembers, nil)
}

func (n *node) runMember(ctx context.Context, loaded *memberSettings) error {
	m, err := newMember(n, loaded)
	if err != nil {
		return err
	}
	m.registerHandlers()
	m.registerRouterMetrics()
	n.setReloadHook(func(reloaded *memberSettings) error {
		ctx, cancel := context.WithTimeout(ctx, acknowledgementTimeout)
		defer cancel()
		_ = m.submitInput(ctx, func(time.Time) { m.loaded = reloaded }) // The settings are not part of the saved state.
		return ctx.Err()
	})
	err = n.runTasks(ctx, m.runEventLoop, m.recoverRouters, m.applyEvidence)
	return errors.Join(err, m.events.file.Close())
}

func (n *node) runTasks(ctx context.Context, runOwner func(context.Context) error, recoverOwner recoverFunc, applyEvidence evidenceFunc) error {
	return n.daemon.Run(ctx, runOwner, n.watchExpiry,
		func(ctx context.Context) error { return n.publisher.runPublications(ctx, recoverOwner) },
		func(ctx context.Context) error { return n.gates.runQueries(ctx, applyEvidence) })
}

// CheckConfig checks a configuration file and the key, certificate and ROA files that it names.
func CheckConfig(configPath string) error {
	_, _, err := loadSettings(configPath)
	return err
}

func loadSettings(configPath string) (*memberSettings, *rpki.Issuer, error) {
	settings, err := LoadConfig(configPath)
	if err != nil {
		return nil, nil, err
	}
	issuer, err := loadIssuer(settings.KeyFile.String(), settings.CertificateFile.String(), settings.ASN)
	if err != nil {
		return nil, nil, err
	}
	roas, err := loadROAs(settings, issuer.Certificate.Resources)
	return &memberSettings{settings, roas}, issuer, err
}

// setReloadHook makes a reload call apply once every file has been read and checked.
func (n *node) setReloadHook(apply func(*memberSettings) error) {
	n.daemon.SetReloadHook(func() error {
		loaded, issuer, err := loadSettings(n.configPath)
		if err != nil {
			return err
		}
		if !issuer.Key.Equal(n.issuer.Key) || !reflect.DeepEqual(loaded.selectFixedSettings(), n.settings.selectFixedSettings()) {
			return config.InputErrorf("%s: a reload can change only [[router]], [[roa]], roa_file, certificate_file, "+
				"key_lifetime, freeze and silence_timeout; other changes need a restart", n.configPath)
		}
		if err := apply(loaded); err != nil {
			return err
		}
		n.certificateExpiresAt.Store(issuer.Certificate.NotAfter.Unix())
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

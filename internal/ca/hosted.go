package ca

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// HostedSettingsFileName is the optional file of HostedSettings in a hosted member's directory.
const HostedSettingsFileName = "member.toml"

// HostedSettings is the part of a CA's configuration that the federation can set for one hosted member.
type HostedSettings struct {
	KeyLifetime  config.Duration `toml:"key_lifetime,omitempty"`
	Freeze       bool            `toml:"freeze,omitempty"`
	EventLogFile config.Path     `toml:"event_log_file,omitempty"`
	ROAFile      config.Path     `toml:"roa_file,omitempty"`
	ROAs         []ROAConfig     `toml:"roa,omitempty"`
	ASPAs        []ASPAConfig    `toml:"aspa,omitempty"`
	Routers      []RouterConfig  `toml:"router,omitempty"`
}

// Hosting is what the CAs in a hosting process share.
type Hosting struct {
	// Settings has a HostedDirectory.
	Settings   *Config
	Daemon     *daemon.Daemon
	ObjectKeys *publisher.ObjectKeySource
	Watch      *publication.Watch
	// Holder describes the process, and GetLease returns its lease among the hosting processes, or zero.
	Holder   string
	GetLease func() api.LeaseID
}

// FormatMemberDirectoryName returns the name of a hosted member's directories.
func FormatMemberDirectoryName(asn uint32) string { return fmt.Sprint("as", asn) }

// GetAuthorityDirectory returns the directory with the keys of hosted member asn.
func (c *Config) GetAuthorityDirectory(asn uint32) string {
	return filepath.Join(c.HostedDirectory.String(), FormatMemberDirectoryName(asn))
}

// GetMemberDataDirectory returns the data directory of the CA of hosted member asn.
func (c *Config) GetMemberDataDirectory(asn uint32) string {
	return filepath.Join(c.DataDirectory.String(), "members", FormatMemberDirectoryName(asn))
}

// RunMember runs the CA of the member that credentials name, until ctx ends or it fails. serve is as for daemon.Daemon.NewTenant,
// and is called again whenever the CA changes between active and standby.
func (h *Hosting) RunMember(ctx context.Context, role Role, credentials *identity.Credentials, serve func(context.Context, *Node)) error {
	asn := credentials.Identity().ASN
	i := &instance{
		role: role, hosting: h, objectKeys: h.ObjectKeys,
		ConfigPath: filepath.Join(h.Settings.GetAuthorityDirectory(asn), HostedSettingsFileName),
	}
	i.loadConfig = func() (*Config, error) { return h.Settings.loadMemberConfig(asn, i.ConfigPath) }
	var directoryWriter durable.TimeoutWriter
	i.openDaemon = func(n *Node) (*daemon.Daemon, error) {
		directory := n.Settings.DataDirectory.String()
		// The CA must run on a failed disk too. Each save of a StateFile repeats this, and raises an alarm.
		_ = directoryWriter.RunWrite(directory, func() error { return durable.CreateDirectory(directory, 0o700) })
		return h.Daemon.NewTenant(credentials, directory, func(ctx context.Context, _ *daemon.Daemon) { serve(ctx, n) }), nil
	}
	return i.run(ctx)
}

// loadMemberConfig returns the configuration that hosted member asn would have as a process of its own.
func (c *Config) loadMemberConfig(asn uint32, path string) (*Config, error) {
	var own HostedSettings
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		if err := config.Load(path, &own); err != nil {
			return nil, err
		}
	}
	settings, directory := *c, c.GetAuthorityDirectory(asn)
	settings.HostedDirectory, settings.HostedPeers, settings.ASN = "", nil, asn
	settings.KeyFile = config.Path(filepath.Join(directory, KeyFileName))
	settings.CertificateFile = config.Path(filepath.Join(directory, CertificateFileName))
	settings.DataDirectory = config.Path(c.GetMemberDataDirectory(asn))
	settings.KeyLifetime, settings.Freeze, settings.EventLogFile = cmp.Or(own.KeyLifetime, c.KeyLifetime), own.Freeze, own.EventLogFile
	settings.ROAFile, settings.ROAs, settings.ASPAs, settings.Routers = own.ROAFile, own.ROAs, own.ASPAs, own.Routers
	if err := settings.Validate(); err != nil {
		return nil, config.NewFileError(path, err)
	}
	return &settings, nil
}

// validateHosting checks a configuration with a HostedDirectory.
func (c *Config) validateHosting() error {
	switch {
	case c.TrustAnchor || c.ASN != 0 || cmp.Or(c.KeyFile, c.CertificateFile, c.MembersDirectory) != "":
		return errors.New("hosted_directory excludes trust_anchor, asn, key_file, certificate_file and members_directory")
	case len(c.Routers)+len(c.ROAs)+len(c.RemovedRouters) > 0 || c.ROAFile != "" || c.Freeze:
		return errors.New("hosted_directory excludes [[router]], [[removed_router]], [[roa]], roa_file and freeze")
	case c.APIListen == "":
		return errors.New("hosted_directory requires api_listen")
	}
	for index, address := range c.HostedPeers {
		if err := daemon.ValidateAddress("hosted_peers", address); err != nil {
			return config.AtIndex(err, "hosted_peers", index)
		}
	}
	return nil
}

// IsHosted reports whether the CA runs in a process of the federation.
func (n *Node) IsHosted() bool { return n.hosting != nil }

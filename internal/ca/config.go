// Package ca owns what the trust anchor (package anchor) and a member's CA (package member) share: the
// configuration, the CA's own key and its replacement, the lease, the ledger's copy and the publisher.
package ca

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

const (
	day                     = 24 * time.Hour
	defaultKeyLifetime      = 30 * day
	defaultManifestLifetime = 7 * day
	defaultSilenceTimeout   = 5 * time.Minute
)

// Config is the configuration file of `pathseal ca run`.
type Config struct {
	daemon.Common `reload:"restart"`
	// TrustAnchor selects the federation's CA, which has no `asn`, routers or ROAs.
	TrustAnchor bool `toml:"trust_anchor,omitempty" reload:"restart"`
	// ASN is the member's AS number. The trust anchor and a hosting process omit it.
	ASN uint32 `toml:"asn,omitempty" reload:"restart"`
	// KeyFile holds the CA's RSA key. Keep it outside the data directory, and back it up. A hosting process omits it.
	KeyFile config.Path `toml:"key_file,omitempty" reload:"restart"`
	// CertificateFile holds the CA's resource certificate. A member's CA issues under the published one if that differs. A hosting process
	// omits it.
	CertificateFile config.Path `toml:"certificate_file,omitempty"`
	// Repository lists the `host:port` of every replica.
	Repository []string `toml:"repository" reload:"restart"`
	// EventLogFile receives this host's key events and rollover timings, as JSON lines. Default: `events.jsonl` in the data directory.
	EventLogFile config.Path `toml:"event_log_file,omitempty" reload:"restart"`
	// ManifestLifetime is the validity of the manifest and the CRL, at least 7 s. They are reissued after a seventh of it.
	ManifestLifetime config.Duration `toml:"manifest_lifetime,omitempty" reload:"restart"`

	// MembersDirectory holds the trust anchor's queued requests and its copy of the federation's log. `trust_anchor` requires it.
	MembersDirectory config.Path `toml:"members_directory,omitempty" reload:"restart"`

	// HostedDirectory selects a process that hosts members' CAs, and holds the authority directory of each.
	HostedDirectory config.Path `toml:"hosted_directory,omitempty" reload:"restart"`
	// HostedPeers lists the `api_listen` of the other hosting processes.
	HostedPeers []string `toml:"hosted_peers,omitempty" reload:"restart"`

	// KeyLifetime is the age at which a router key is overdue, from 1 s to the default. Keys roll between 21/30 and 28/30 of it.
	KeyLifetime config.Duration `toml:"key_lifetime,omitempty"`
	// Freeze keeps the schedule from starting rollovers. Removing it and reloading resumes the schedule, unless `schedule freeze` has stopped
	// it too.
	Freeze bool `toml:"freeze,omitempty"`
	// SilenceTimeout must be at least the federation's longest `hold_time` plus `restart_time`. A gate skips a router that has been silent
	// for this long and for two cycles.
	SilenceTimeout config.Duration `toml:"silence_timeout,omitempty"`
	// ROAFile lists further ROAs, one `PREFIX [MAX_LENGTH [ORIGIN_ASN]]` per line.
	ROAFile config.Path `toml:"roa_file,omitempty"`
	// ROAs authorizes an origin for one prefix.
	ROAs []ROAConfig `toml:"roa,omitempty"`
	// ASPAs lists the providers of one AS.
	ASPAs []ASPAConfig `toml:"aspa,omitempty"`
	// Routers enrols a signing router. A member has at most 1,024.
	Routers []RouterConfig `toml:"router,omitempty"`
	// Caches names a cache that routers get in their configuration when they join. The CA also uses it for cache tunnels.
	Caches []api.JoinCache `toml:"cache,omitempty"`
	// RemovedRouters decommissions a router, also at a start. `ca decommission-router` writes it.
	RemovedRouters []RouterRemoval `toml:"removed_router,omitempty"`
}

// LoadConfig reads and validates a configuration file.
func LoadConfig(path string) (*Config, error) {
	var settings Config
	if err := config.Load(path, &settings); err != nil {
		return nil, err
	}
	return &settings, nil
}

// Validate checks the settings and applies their defaults.
func (c *Config) Validate() error {
	if err := c.Common.Validate(); err != nil {
		return err
	}
	c.EventLogFile = cmp.Or(c.EventLogFile, config.Path(filepath.Join(c.DataDirectory.String(), "events.jsonl")))
	c.KeyLifetime = cmp.Or(c.KeyLifetime, config.Duration(defaultKeyLifetime))
	c.ManifestLifetime = cmp.Or(c.ManifestLifetime, config.Duration(defaultManifestLifetime))
	c.SilenceTimeout = cmp.Or(c.SilenceTimeout, config.Duration(defaultSilenceTimeout))
	switch {
	case c.TLS.IsZero():
		return errors.New("a CA requires a [tls] table")
	case c.HostedDirectory == "" && (c.KeyFile == "" || c.CertificateFile == ""):
		return errors.New("key_file and certificate_file are required")
	case len(c.Repository) == 0:
		return errors.New("repository must list at least one replica")
	case c.KeyLifetime.Duration() < time.Second || c.KeyLifetime.Duration() > defaultKeyLifetime:
		return fmt.Errorf("key_lifetime %s is not between 1s and %s", c.KeyLifetime, defaultKeyLifetime)
	case c.ManifestLifetime.Duration() < 7*time.Second:
		return fmt.Errorf("manifest_lifetime %s is below 7s", c.ManifestLifetime)
	case c.HostedDirectory != "":
		if err := c.validateHosting(); err != nil {
			return err
		}
	case len(c.HostedPeers) > 0:
		return errors.New("hosted_peers requires hosted_directory")
	case c.TrustAnchor && (c.ASN != 0 || len(c.Routers)+len(c.ROAs) > 0 || c.ROAFile != ""):
		return errors.New("trust_anchor excludes asn, [[router]], [[roa]] and roa_file")
	case c.TrustAnchor && (c.Freeze || len(c.RemovedRouters) > 0):
		return errors.New("trust_anchor excludes freeze and [[removed_router]]")
	case c.TrustAnchor != (c.MembersDirectory != ""):
		return errors.New("trust_anchor and members_directory must be set together")
	case !c.TrustAnchor && c.ASN == 0:
		return errors.New("asn is required unless trust_anchor is true")
	}
	for index, address := range c.Repository {
		if err := daemon.ValidateAddress("repository", strings.TrimPrefix(address, "https://")); err != nil {
			return config.AtIndex(err, "repository", index)
		}
	}
	for index := range c.ROAs {
		if _, err := c.ROAs[index].BuildPayload(c.ASN); err != nil {
			return fmt.Errorf("[[roa]] %d: %w", index+1, config.AtIndex(err, "roa", index))
		}
	}
	if _, err := c.buildASPAs(); err != nil {
		return err
	}
	for index, removal := range c.RemovedRouters {
		if removal.Name == "" || removal.Time.IsZero() {
			return config.AtIndex(errors.New("[[removed_router]] requires name and time"), "removed_router", index)
		}
	}
	return cmp.Or(c.validateCaches(), validateRouters(c.Routers))
}

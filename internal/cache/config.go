// Package cache owns the validating cache daemon: it mirrors the repository, validates it from the
// trust anchor, serves the result over RTR and forwards its routers' reports.
package cache

import (
	"errors"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

// Config is the configuration file of `pathseal cache run`.
type Config struct {
	daemon.Common
	// Listen is the `host:port` of RTR over mutual TLS. Default: required without `tcp_listen`.
	Listen string `toml:"listen,omitempty"`
	// TCPListen is the `host:port` of standard RTR over plain TCP, for other vendors' routers. It is off by default because it is
	// unauthenticated: bind it to a protected network.
	//
	// See journal/rtr-extensions.md.
	TCPListen string `toml:"tcp_listen,omitempty"`
	// TALFile is the trust anchor locator (RFC 8630). Only its key is used: the certificate comes from `repository`.
	TALFile config.Path `toml:"tal_file"`
	// Repository lists the `host:port` of each replica, in the order in which they are tried. List the nearest one first.
	Repository []string `toml:"repository"`
	// Push makes the cache long-poll the repository for changes and probes.
	Push bool `toml:"push"`
}

// LoadConfig reads and validates a configuration file.
func LoadConfig(path string) (*Config, error) {
	settings := Config{Push: true}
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
	switch {
	case c.TLS.IsZero():
		return errors.New("a cache requires a [tls] table")
	case c.TALFile == "":
		return errors.New("tal_file is required")
	case len(c.Repository) == 0:
		return errors.New("repository must list at least one replica")
	case c.Listen == "" && c.TCPListen == "":
		return errors.New("listen or tcp_listen is required")
	}
	for _, setting := range [][2]string{{"listen", c.Listen}, {"tcp_listen", c.TCPListen}} {
		if err := daemon.ValidateAddress(setting[0], setting[1]); setting[1] != "" && err != nil {
			return err
		}
	}
	for _, address := range c.Repository {
		if err := daemon.ValidateAddress("repository", strings.TrimPrefix(address, "https://")); err != nil {
			return err
		}
	}
	return c.CheckDistinctListeners(c.Listen, c.TCPListen)
}

package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"time"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

// DefaultCycle is the cache refresh interval from which other timers derive.
const DefaultCycle = 10 * time.Minute

const minCycle = 10 * time.Millisecond

// Common holds the top-level settings of every role. A role embeds it without
// a TOML tag and calls Validate from its own Validate method.
type Common struct {
	// Name labels the logs and metrics. Default: the name in the TLS certificate.
	Name string `toml:"name,omitempty"`
	// DataDirectory is created at the start, and locked against a second process.
	DataDirectory config.Path `toml:"data_directory"`
	// Cycle is the interval of the caches' scheduled reads, from which the other timers derive. Use one value throughout the federation.
	Cycle config.Duration `toml:"cycle,omitempty"`
	// APIListen is the `host:port` of the mutual TLS API, which commands use. A replica and a hosting process require it.
	APIListen string `toml:"api_listen,omitempty"`
	// MetricsListen is the `host:port` of `/metrics` and `/readyz` over plain HTTP, without authentication.
	MetricsListen string `toml:"metrics_listen,omitempty"`
	// LogLevel is `debug`, `info`, `warn` or `error`. Default: `"info"`.
	LogLevel string `toml:"log_level,omitempty"`
	// TLS names the files from `tls issue` or `join`. Only a router without `api_listen` and without TLS caches can omit it.
	TLS identity.Files `toml:"tls,omitempty"`
}

// Validate checks the settings and applies the default cycle.
func (c *Common) Validate() error {
	c.Cycle = cmp.Or(c.Cycle, config.Duration(DefaultCycle))
	if c.Cycle.Duration() < minCycle {
		return fmt.Errorf("cycle %s is below the minimum of %s", c.Cycle, minCycle)
	}
	if c.DataDirectory == "" {
		return errors.New("data_directory is required")
	}
	if _, err := c.parseLogLevel(); err != nil {
		return err
	}
	if err := c.CheckDistinctListeners(); err != nil {
		return err
	}
	if c.MetricsListen != "" {
		if err := ValidateAddress("metrics_listen", c.MetricsListen); err != nil {
			return err
		}
	}
	if c.APIListen != "" {
		if err := ValidateAddress("api_listen", c.APIListen); err != nil {
			return err
		}
	}
	if c.APIListen != "" || !c.TLS.IsZero() {
		return c.TLS.Validate()
	}
	return nil
}

// CheckDataDirectory is not part of Validate, because a reload must not wait for that directory's disk.
func (c *Common) CheckDataDirectory() error {
	if info, err := os.Stat(c.DataDirectory.String()); err == nil && !info.IsDir() {
		return config.InputErrorf("data_directory %s is not a directory", c.DataDirectory)
	}
	return nil
}

// CheckDistinctListeners refuses two overlapping addresses among api_listen, metrics_listen and the role's own addresses.
func (c *Common) CheckDistinctListeners(addresses ...string) error {
	addresses = append(addresses, c.APIListen, c.MetricsListen)
	for index, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		for _, other := range addresses[:index] {
			switch otherHost, otherPort, _ := net.SplitHostPort(other); {
			case port == "" || port == "0" || port != otherPort:
			case host == otherHost:
				return fmt.Errorf("two settings listen on %s", address)
			case isWildcardHost(host) || isWildcardHost(otherHost):
				return fmt.Errorf("two settings listen on overlapping addresses: %s and %s", other, address)
			}
		}
	}
	return nil
}

// isWildcardHost reports whether net.Listen binds every address of both families for host.
func isWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func (c *Common) parseLogLevel() (level slog.Level, err error) {
	if level.UnmarshalText([]byte(cmp.Or(c.LogLevel, "info"))) != nil {
		return level, fmt.Errorf("log_level %q is invalid: expected debug, info, warn or error", c.LogLevel)
	}
	return level, nil
}

// ValidateAddress checks that address, the value of the setting key, is host:port.
func ValidateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s %q is invalid: expected host:port", key, address)
	}
	return nil
}

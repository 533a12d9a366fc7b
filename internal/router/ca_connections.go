package router

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/reverse"
)

// alarmCAUnreachable (warning) means that a CA of `ca` has been unreachable for a cycle. Signing continues. Action: Start it, or remove
// its address.
const alarmCAUnreachable = "ca_unreachable"

func (c *Config) validateCAs() error {
	if len(c.CAs) > 0 && c.TLS.IsZero() {
		return errors.New("ca requires a [tls] table")
	}
	for index, address := range c.CAs {
		if err := daemon.ValidateAddress("ca", address); err != nil {
			return config.AtIndex(err, "ca", index)
		}
	}
	return nil
}

// newCADialer serves the management API to the CAs that the router dials.
func newCADialer(process *daemon.Daemon, settings *Config) *reverse.Dialer {
	return reverse.NewDialer(reverse.DialerOptions{
		Credentials: process.Credentials, Handler: process.Mux, Logger: process.Logger, Cycle: settings.Cycle.Duration(),
		DataDirectory: reverse.LoadInstance(filepath.Join(settings.DataDirectory.String(), "directory-id.v1")),
		ObserveOutages: func(err error) {
			process.Alarms.Set(err != nil, alarmCAUnreachable, daemon.SeverityWarning,
				"these CAs cannot deliver or stop this router's keys: "+strings.ReplaceAll(fmt.Sprint(err), "\n", "; "))
		},
	})
}

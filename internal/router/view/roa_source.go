package view

import (
	"pathseal.example/pathseal/internal/node/daemon"
)

// ROASourceConfig is one [[roa_source]] table of a router's configuration: a standard RTR cache
// of which only the ROA payloads are used.
type ROASourceConfig struct {
	// Address is the server's `host:port`, for plain TCP.
	Address string `toml:"address"`
}

// Validate checks the address.
func (c ROASourceConfig) Validate() error {
	return daemon.ValidateAddress("roa_source address", c.Address)
}

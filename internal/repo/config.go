// Package repo owns the repository daemon: the replicated publication server, its RRDP service,
// the list of signing routers, and the offline procedures that create and recover it.
package repo

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

const maxReplicaCount = 9

// Config is the configuration file of `pathseal repo run`. Publication, RRDP, reports and Raft
// all use api_listen. The replica's own name is the one in its TLS certificate.
type Config struct {
	daemon.Common
	// Replicas lists every replica, this one included, in the same order in every replica's file. The number must be odd and at most 9,
	// normally 5. A reload applies the other replicas' names and addresses, but not another number.
	Replicas []ReplicaConfig `toml:"replica"`
}

// ReplicaConfig locates one replica.
type ReplicaConfig struct {
	// Name is the name in the replica's TLS certificate.
	Name string `toml:"name"`
	// Address is the `host:port` at which this replica reaches the other's `api_listen`.
	Address string `toml:"address"`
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
	if c.APIListen == "" {
		return errors.New("api_listen is required")
	}
	for index, replica := range c.Replicas {
		if err := daemon.ValidateAddress("address", replica.Address); err != nil {
			return fmt.Errorf("replica %q: %w", replica.Name, config.AtIndex(err, "replica", index))
		}
	}
	return validateReplicaNames(c.ListReplicaNames())
}

// CheckIdentity returns an error unless the holder of the TLS certificate is among Replicas.
func (c *Config) CheckIdentity(holder identity.Identity) error {
	if !slices.Contains(c.ListReplicaNames(), holder.Name) {
		return fmt.Errorf("no [[replica]] has the name %q of the TLS certificate", holder.Name)
	}
	return nil
}

// ListReplicaNames returns the names of Replicas, in order.
func (c *Config) ListReplicaNames() []string {
	names := make([]string, len(c.Replicas))
	for index, replica := range c.Replicas {
		names[index] = replica.Name
	}
	return names
}

func validateReplicaNames(names []string) (err error) {
	if len(names)%2 == 0 || len(names) > maxReplicaCount {
		return fmt.Errorf("%d replicas are listed: expected an odd number up to %d, normally 5", len(names), maxReplicaCount)
	}
	for index, name := range names {
		if slices.Contains(names[:index], name) {
			return config.AtIndex(fmt.Errorf("replica %q is listed twice", name), "replica", index)
		}
		err = cmp.Or(err, config.AtIndex(identity.ValidateName(name), "replica", index))
	}
	return err
}

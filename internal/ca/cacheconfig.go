package ca

import (
	"fmt"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

func (c *Config) validateCaches() error {
	for index, cache := range c.Caches {
		err := daemon.ValidateAddress("cache address", cache.Address)
		if holder, _ := identity.Parse(cache.Identity); cache.Identity != "" && holder.Role != identity.RoleCache {
			err = fmt.Errorf("cache identity %.200q is invalid: expected pathseal://federation/cache/NAME or pathseal://asNUMBER/cache/NAME",
				cache.Identity)
		}
		if err != nil {
			return config.AtIndex(err, "cache", index)
		}
	}
	return nil
}

package ca

import (
	"maps"
	"slices"
	"time"
)

// LoadedConfig is everything that a reload replaces. It is immutable.
type LoadedConfig struct {
	*Config
	// reloadRemovals holds, by router name, when a reload of this process removed its table.
	reloadRemovals map[string]time.Time
	// ReloadAdditions holds, by router name, the ledger's position when a reload of this process added its table.
	ReloadAdditions map[string]uint64
	// ReloadFreezePosition is the ledger's position when a reload of this process last changed Freeze.
	ReloadFreezePosition uint64
}

// RouterRemoval ends an enrolment that began before Time. The absence of a [[router]] table does not,
// because the configuration may be older than the enrolment.
type RouterRemoval struct {
	Name string    `toml:"name"`
	Time time.Time `toml:"time"`
}

// recordReload records the routers that a reload from previous adds and removes, with those of earlier reloads.
func (s *LoadedConfig) recordReload(previous *LoadedConfig, ledgerPosition uint64, now time.Time) {
	s.reloadRemovals = map[string]time.Time{}
	s.ReloadAdditions = map[string]uint64{}
	maps.Copy(s.reloadRemovals, previous.reloadRemovals)
	maps.Copy(s.ReloadAdditions, previous.ReloadAdditions)
	s.ReloadFreezePosition = previous.ReloadFreezePosition
	if s.Freeze != previous.Freeze {
		s.ReloadFreezePosition = ledgerPosition
	}
	wasListed := map[string]bool{}
	for _, router := range previous.Routers {
		s.reloadRemovals[router.Name] = now
		wasListed[router.Name] = true
	}
	for _, router := range s.Routers {
		delete(s.reloadRemovals, router.Name)
		if !wasListed[router.Name] {
			s.ReloadAdditions[router.Name] = ledgerPosition
		}
	}
}

// IsRemovedSince reports whether the configuration has removed a router that was enrolled at enrolledAt.
func (s *LoadedConfig) IsRemovedSince(routerName string, enrolledAt time.Time) bool {
	return !s.reloadRemovals[routerName].Before(enrolledAt) ||
		slices.ContainsFunc(s.RemovedRouters, func(removal RouterRemoval) bool {
			return removal.Name == routerName && !removal.Time.Before(enrolledAt)
		})
}

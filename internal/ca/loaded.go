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
}

// RouterRemoval ends an enrolment that began before Time. The absence of a [[router]] table does not,
// because the configuration may be older than the enrolment.
type RouterRemoval struct {
	Name string    `toml:"name"`
	Time time.Time `toml:"time"`
}

// inheritRemovals records the routers that a reload from previous removes, and those that earlier reloads removed.
func (s *LoadedConfig) inheritRemovals(previous *LoadedConfig, now time.Time) {
	s.reloadRemovals = map[string]time.Time{}
	maps.Copy(s.reloadRemovals, previous.reloadRemovals)
	for _, router := range previous.Routers {
		s.reloadRemovals[router.Name] = now
	}
	for _, router := range s.Routers {
		delete(s.reloadRemovals, router.Name)
	}
}

// IsRemovedSince reports whether the configuration has removed a router that was enrolled at enrolledAt.
func (s *LoadedConfig) IsRemovedSince(routerName string, enrolledAt time.Time) bool {
	return !s.reloadRemovals[routerName].Before(enrolledAt) ||
		slices.ContainsFunc(s.RemovedRouters, func(removal RouterRemoval) bool {
			return removal.Name == routerName && !removal.Time.Before(enrolledAt)
		})
}

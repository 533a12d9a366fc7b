package enrolment

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
)

const (
	routerTableName  = "router"
	removalTableName = "removed_router"
)

// EnrolRouter adds a [[router]] table to a CA's configuration file.
func EnrolRouter(configPath string, router ca.RouterConfig) error {
	settings, err := ca.LoadConfig(configPath)
	if err != nil || slices.Contains(settings.Routers, router) {
		return err
	}
	settings.Routers = append(settings.Routers, router)
	if err := settings.Validate(); err != nil {
		return config.InputErrorf("cannot enrol the router in %s: %w", configPath, err)
	}
	if router.ASN != 0 {
		if err := ca.CheckRouterASNs(settings); err != nil {
			return err
		}
	}
	for index, removal := range slices.Backward(settings.RemovedRouters) {
		if removal.Name == router.Name {
			if err := config.RemoveTable(configPath, removalTableName, index); err != nil {
				return err
			}
		}
	}
	return config.AppendTable(configPath, routerTableName, router)
}

// DecommissionRouter replaces a [[router]] table of a CA's configuration file with a [[removed_router]] table.
func DecommissionRouter(configPath, name string) error {
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(settings.Routers, func(router ca.RouterConfig) bool { return router.Name == name })
	if index < 0 {
		return config.InputErrorf("%s has no router named %q", configPath, name)
	}
	// The removal has no effect while the [[router]] table exists, so a crash between the two writes is harmless.
	if err := config.AppendTable(configPath, removalTableName, ca.RouterRemoval{Name: name, Time: time.Now().UTC()}); err != nil {
		return err
	}
	return config.RemoveTable(configPath, routerTableName, index)
}

package enrolment

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	routerTableName  = "router"
	removalTableName = "removed_router"
)

// editCAConfig loads configPath and calls edit under a lock, so that the settings describe the file that edit changes.
// The lock is a separate file, because each edit replaces configPath, and a daemon may hold the lock of its directory.
func editCAConfig(ctx context.Context, configPath string, edit func(*ca.Config) error) error {
	resolvedPath, err := filepath.EvalSymlinks(configPath)
	if err != nil {
		return config.NewFileError(configPath, err)
	}
	lock, err := tlsauthority.WaitForLock(ctx, durable.CreateLockFile, resolvedPath+".edit-lock")
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	settings, err := ca.LoadConfig(configPath)
	if err != nil {
		return err
	}
	return edit(settings)
}

// EnrolRouter adds a [[router]] table to a CA's configuration file.
func EnrolRouter(configPath string, router ca.RouterConfig) error {
	return editCAConfig(context.Background(), configPath,
		func(settings *ca.Config) error { return addRouterTable(configPath, settings, router) })
}

func addRouterTable(configPath string, settings *ca.Config, router ca.RouterConfig) error {
	if slices.Contains(settings.Routers, router) {
		return nil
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
func DecommissionRouter(ctx context.Context, configPath, name string) error {
	return editCAConfig(ctx, configPath, func(settings *ca.Config) error { return removeRouterTable(configPath, settings, name) })
}

func removeRouterTable(configPath string, settings *ca.Config, name string) error {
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

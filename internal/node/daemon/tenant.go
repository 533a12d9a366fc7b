package daemon

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

// NewTenant returns a Daemon that runs inside the process of d for another network. It has its own identity, alarms, metrics
// and Mux, but no listener, signal handler or lock. dataDirectory must be inside that of d.
// Its Run calls serve, which passes requests to the tenant's Mux until the context ends.
func (d *Daemon) NewTenant(credentials *identity.Credentials, dataDirectory string, serve func(context.Context, *Daemon)) (*Daemon, error) {
	if err := durable.CreateDirectory(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	holder := credentials.Identity()
	tenant := &Daemon{
		Name: holder.Name, Logger: d.Logger.With("member", holder.ASN), Credentials: credentials, Registry: prometheus.NewRegistry(),
		WriteLogger: d.WriteLogger.With("member", holder.ASN),
		role:        holder.Role, settings: Common{Cycle: d.settings.Cycle}, startTime: time.Now(), serveTenant: serve,
	}
	tenant.closeOnce.Do(func() {})
	tenant.initialize(dataDirectory)
	tenant.Mux.IsShared = true
	return tenant, nil
}

// runTenant is Run for a result of NewTenant.
func (d *Daemon) runTenant(ctx context.Context, tasks []func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	startTasks(ctx, group, tasks)
	d.serveTenant(ctx, d)
	return group.Wait()
}

package daemon

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/node/identity"
)

// NewTenant returns a Daemon that runs inside the process of d for another network. It has its own identity, alarms, metrics
// and Mux, but no listener, signal handler or lock. dataDirectory is inside that of d, or empty for none.
// Its Run calls serve, which passes requests to the tenant's Mux until the context ends.
func (d *Daemon) NewTenant(credentials *identity.Credentials, dataDirectory string, serve func(context.Context, *Daemon)) *Daemon {
	holder := credentials.Identity()
	tenant := &Daemon{
		Name: holder.Name, Logger: d.Logger.With("member", holder.ASN), Credentials: credentials, Registry: prometheus.NewRegistry(),
		WriteLogger: d.WriteLogger.With("member", holder.ASN),
		role:        holder.Role, settings: Common{Cycle: d.settings.Cycle}, startTime: time.Now(), serveTenant: serve,
	}
	tenant.closeOnce.Do(func() {})
	if dataDirectory != "" {
		tenant.removeTemporaryFiles(dataDirectory)
	}
	tenant.initialize()
	tenant.Mux.IsShared = true
	return tenant
}

// runTenant is Run for a result of NewTenant.
func (d *Daemon) runTenant(ctx context.Context, tasks []func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range tasks {
		startTasks(ctx, group, []func(context.Context) error{func(ctx context.Context) (err error) {
			defer func() { // One tenant's state must not end the others.
				if value := recover(); value != nil {
					d.Logger.Error("task panicked", "value", value, "stack", string(debug.Stack()))
					err = fmt.Errorf("panic: %v", value)
				}
			}()
			return task(ctx)
		}})
	}
	d.serveTenant(ctx, d)
	return group.Wait()
}

// Package daemon owns what the four roles share: common settings, logging,
// alarms, readiness, metrics, the API listener and signal handling.
package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/escape"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
)

const maxMetricsConnectionCount = 256

// Daemon is one running node. A role calls New, defers Close, registers its
// routes and metrics, and calls Run.
type Daemon struct {
	Name   string
	Logger *slog.Logger
	// WriteLogger is Logger for the record of who has changed what, which log_level cannot suppress.
	WriteLogger *slog.Logger
	Alarms      *Alarms
	Registry    *prometheus.Registry
	// Mux serves api_listen. Clients without a certificate reach only public routes.
	Mux *httpapi.Mux
	// WrapAPI, if it is set before Run, returns what serves api_listen in place of the arguments.
	WrapAPI func(*tls.Config, http.Handler) (*tls.Config, http.Handler)
	// Credentials is nil if the configuration has no [tls] table.
	Credentials *identity.Credentials
	// SendRenewal, if it is set before Run, makes the node renew its TLS certificate.
	SendRenewal renewal.SendFunc
	// Descriptors limits the connections of all listeners. A role reserves its share before Run.
	Descriptors httpapi.DescriptorBudget

	role            identity.Role
	settings        Common
	startTime       time.Time
	lock            *durable.Lock
	logQueue        *logQueue
	closeOnce       sync.Once
	ready           atomic.Pointer[func() bool]
	readyConditions []func() bool
	// savedRenewal is the content of renewedFileName, and renewalError the result of the last attempt.
	savedRenewal []byte
	renewalError atomic.Pointer[error]
	// serveTenant is set by NewTenant.
	serveTenant func(context.Context, *Daemon)

	// reloadResultWritten closes once the last result of reloadOnSignal, which owns it, is stored.
	reloadResultWritten chan struct{}

	reloadMutex sync.Mutex
	reloadHook  func() error
	replicaList replicaList
}

// New loads the credentials, and creates and locks the data directory. Logs go
// to standard error as JSON lines, through a queue that never blocks.
func New(role identity.Role, settings Common) (*Daemon, error) {
	if err := cmp.Or(settings.Validate(), settings.CheckDataDirectory()); err != nil {
		return nil, &config.InputError{Err: err}
	}
	level, err := settings.parseLogLevel()
	if err != nil {
		return nil, err
	}
	d := &Daemon{Name: cmp.Or(settings.Name, string(role)), role: role, settings: settings, startTime: time.Now()}
	if !settings.TLS.IsZero() {
		d.Credentials, err = LoadCredentials(role, settings.TLS)
		if err != nil {
			return nil, err
		}
		d.Name = cmp.Or(settings.Name, d.Credentials.Identity().Name)
	}
	d.lock, err = durable.LockDirectory(settings.DataDirectory.String())
	if err != nil {
		return nil, err
	}
	if err := d.loadTrustUpdates(); err != nil {
		_ = d.lock.Close()
		return nil, err
	}
	d.startLogging(level)
	d.Registry = prometheus.NewRegistry()
	d.removeTemporaryFiles(settings.DataDirectory.String())
	d.initialize()
	d.registerProcessRoutes()
	return d, nil
}

func (d *Daemon) removeTemporaryFiles(dataDirectory string) {
	if err := durable.RemoveTemporaryFiles(dataDirectory, "*"); err != nil {
		d.Logger.Warn("the temporary files of an interrupted write are not removed", "error", err)
	}
}

// initialize requires the Logger and the Registry.
func (d *Daemon) initialize() {
	d.Alarms = NewAlarms(d.Logger)
	d.Mux = httpapi.NewMux(d.Credentials)
	d.Mux.WriteLogger = d.WriteLogger
	if d.role == identity.RoleRouter { // A router reaches no replica, so its CA passes their time on.
		d.Mux.OnCATime = d.Alarms.CheckClock
	}
	d.SetReady(false)
	d.registerMetrics()
	d.registerRoutes()
}

func (d *Daemon) startLogging(level slog.Level) {
	// Without a handler for SIGPIPE, the process would end with the reader of its log.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	d.logQueue = newLogQueue(escape.JSONWriter{Output: host.GetStandardError()})
	newLogger := func(level slog.Level) *slog.Logger {
		return slog.New(slog.NewJSONHandler(d.logQueue, &slog.HandlerOptions{Level: level})).With("role", d.role, "node", d.Name)
	}
	d.Logger, d.WriteLogger = newLogger(level), newLogger(min(level, slog.LevelInfo))
	go d.logQueue.run(func(lineCount uint64) {
		d.Logger.Error("log lines dropped, because standard error blocked or failed", "line_count", lineCount)
	})
}

// LoadCredentials loads files and checks that they were issued for role.
func LoadCredentials(role identity.Role, files identity.Files) (*identity.Credentials, error) {
	credentials, err := identity.Load(files)
	if err != nil {
		return nil, err
	}
	if holder := credentials.Identity(); holder.Role != role {
		return nil, config.NewFileError(files.CertFile.String(), fmt.Errorf("certificate is for %s, expected role %s", holder, role))
	}
	return credentials, nil
}

// Close releases the data directory and writes the queued log lines. Further calls do nothing.
func (d *Daemon) Close() {
	d.closeOnce.Do(func() {
		_ = d.lock.Close()
		d.logQueue.close(logFlushTimeout)
	})
}

// SetReady sets the result of /readyz. A daemon starts not ready.
func (d *Daemon) SetReady(ready bool) { d.SetReadyFunc(func() bool { return ready }) }

// SetReadyFunc makes isReady, which must be safe for concurrent use, decide /readyz.
func (d *Daemon) SetReadyFunc(isReady func() bool) { d.ready.Store(&isReady) }

// AddReadyCondition makes /readyz also require isReady. It must be called before Run.
func (d *Daemon) AddReadyCondition(isReady func() bool) {
	d.readyConditions = append(d.readyConditions, isReady)
}

// IsReady reports the result of /readyz.
func (d *Daemon) IsReady() bool {
	return (*d.ready.Load())() && !slices.ContainsFunc(d.readyConditions, func(isReady func() bool) bool { return !isReady() })
}

// SetReloadHook sets the function that SIGHUP and POST /v1/reload call. Calls
// never overlap. A hook that fails must leave the running configuration unchanged.
func (d *Daemon) SetReloadHook(hook func() error) {
	d.reloadMutex.Lock()
	defer d.reloadMutex.Unlock()
	d.reloadHook = hook
}

func (d *Daemon) reloadConfig() error {
	d.reloadMutex.Lock()
	defer d.reloadMutex.Unlock()
	err := httpapi.Errorf(http.StatusNotImplemented, "role %s applies configuration changes only at a restart", d.role)
	if d.reloadHook != nil {
		err = d.reloadHook()
	}
	if err != nil {
		d.Logger.Error("configuration not reloaded", "error", err)
		return err
	}
	d.Alarms.Clear(alarmReloadRefused)
	d.Logger.Info("configuration reloaded")
	return nil
}

// Run opens the listeners and runs each task in its own goroutine. The end of
// ctx, SIGTERM, SIGINT or a task's error cancels the tasks' context; Run then
// waits for them and returns the first error other than cancellation.
func (d *Daemon) Run(ctx context.Context, tasks ...func(context.Context) error) error {
	if d.serveTenant != nil {
		return d.runTenant(ctx, tasks)
	}
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	ctx, stopReloads := QueueReloadSignals(ctx)
	defer stopReloads()
	reloadSignals := getReloadSignals(ctx)

	stopTrustWriter := d.startTrustWriter()
	defer stopTrustWriter()
	defer d.waitForReloadResult()
	group, ctx := errgroup.WithContext(ctx)
	if err := d.startServers(ctx, group); err != nil {
		stop()
		return errors.Join(err, group.Wait())
	}
	d.Logger.Info("started", "version", GetVersion(), "pid", os.Getpid(), "api_listen", d.settings.APIListen)
	startTasks(ctx, group, append(slices.Clip(tasks), d.runRenewals))
	for ctx.Err() == nil {
		trustChanged := d.watchTrust()
		d.checkCredentialExpiry()
		select {
		case <-trustChanged:
		case <-reloadSignals:
			d.reloadOnSignal()
		case <-time.After(d.getCredentialCheckInterval()):
		case <-ctx.Done():
		}
	}
	defer d.Logger.Info("stopped")
	return group.Wait()
}

func startTasks(ctx context.Context, group *errgroup.Group, tasks []func(context.Context) error) {
	for _, task := range tasks {
		group.Go(func() error {
			if err := task(ctx); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
				return err
			}
			return nil
		})
	}
}

func (d *Daemon) startServers(ctx context.Context, group *errgroup.Group) error {
	metricsConnectionCount := 0
	if d.settings.MetricsListen != "" {
		metricsConnectionCount = d.Descriptors.Reserve(maxMetricsConnectionCount, 1)
	}
	if d.settings.APIListen != "" {
		listener, err := host.Listen(ctx, d.settings.APIListen)
		if err != nil {
			return fmt.Errorf("api_listen: %w", err)
		}
		tlsConfig, handler := d.Credentials.NewServerConfig(false), http.Handler(d.Mux)
		if d.WrapAPI != nil {
			tlsConfig, handler = d.WrapAPI(tlsConfig, handler)
		}
		tlsListener := tls.NewListener(httpapi.QueueHandshakes(listener), tlsConfig)
		group.Go(func() error {
			return httpapi.ServeWithLimit(ctx, tlsListener, handler, d.Logger, d.Descriptors.GetRemainder())
		})
	}
	if d.settings.MetricsListen != "" {
		listener, err := host.Listen(ctx, d.settings.MetricsListen)
		if err != nil {
			return fmt.Errorf("metrics_listen: %w", err)
		}
		mux := httpapi.NewMux(nil)
		d.registerMonitoringRoutes(mux, httpapi.AllowPublic)
		group.Go(func() error { return httpapi.ServeWithLimit(ctx, listener, mux, d.Logger, metricsConnectionCount) })
	}
	return nil
}

// Package router owns the router daemon: the pipelines between BGP sessions and the RIB, the
// application of views, the signing key, reports and the management API.
//
// One mutex guards the tables. Each session has a reader and a writer goroutine that take it once
// or twice per batch; parsing, cryptography and system calls happen outside it.
package router

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// signal wakes one goroutine. Notifications that it has not yet received coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

type router struct {
	daemon     *daemon.Daemon
	logger     *slog.Logger
	configPath string
	// config is the configuration at the start. Only settings that need a restart are read from it.
	config     *Config
	cycle      time.Duration
	restarted  bool
	viewClient *view.Client
	keyStore   *keyStore
	// importer holds the routes of an MRT import. kernel is nil without kernel_table.
	importer *peer
	kernel   *kernelWriter
	// trust is replaced under mutex and may be read without it.
	trust atomic.Pointer[trust]
	// advertising is closed when the router may send routes (RFC 4724 section 4.1).
	advertising chan struct{}

	sessionSignal, monitorSignal, reportSignal, drainSignal signal

	verificationCount, signatureCount atomic.Uint64

	// configMutex serializes changes to the set of peers, and is taken before any other mutex.
	configMutex sync.Mutex
	speaker     *bgp.Speaker
	loaded      *loadedConfig

	mutex        sync.Mutex
	stopping     bool
	closed       bool
	table        *rib.Table
	local        *rib.Source
	peers        []*peer
	senders      []*peer // peers and the importer
	outputs      []*output
	recorder     recorder
	signer       signer
	fresh        bool
	counters     api.RouterCounters
	report       api.RouterReport
	now          time.Time
	lastChangeAt time.Time
	lastResignAt time.Time
	// emergencyASNs lists the networks whose emergency rollover is draining.
	emergencyASNs []uint32
}

// Run runs a router until ctx ends or the process is asked to stop.
func Run(ctx context.Context, configPath string) error {
	loaded, err := loadConfigFiles(configPath)
	if err != nil {
		return err
	}
	process, err := daemon.New(identity.RoleRouter, loaded.Common)
	if err != nil {
		return err
	}
	defer process.Close()
	shortenTimeSlices()
	r := newRouter(process, loaded.Config, configPath)
	defer r.close()
	if err := r.openFiles(); err != nil {
		return err
	}
	if err := r.applyConfig(loaded); err != nil {
		return err
	}
	r.registerAPI()
	r.registerMetrics()
	process.SetReloadHook(r.reloadConfig)
	tasks := []func(context.Context) error{r.runSpeaker}
	if len(loaded.Caches) > 0 {
		tasks = append(tasks, r.followViews, r.monitorView)
	}
	if loaded.BGPsec {
		tasks = append(tasks, r.sendReports, r.answerProbes)
	}
	if r.kernel != nil {
		tasks = append(tasks, r.kernel.run, r.kernel.watchNetwork)
	}
	return process.Run(ctx, tasks...)
}

func newRouter(process *daemon.Daemon, config *Config, configPath string) *router {
	r := &router{
		daemon: process, logger: process.Logger, config: config, configPath: configPath, cycle: config.Cycle.Duration(),
		advertising: make(chan struct{}), loaded: &loadedConfig{Config: &Config{}},
		sessionSignal: newSignal(), monitorSignal: newSignal(), reportSignal: newSignal(), drainSignal: newSignal(),
	}
	r.viewClient = view.NewClient(view.Options{Caches: config.Caches, Cycle: r.cycle, Credentials: process.Credentials, Logger: r.logger})
	r.table = rib.NewTable((*observer)(r), false)
	r.local = r.table.AddSource("", false)
	r.importer = r.newPeer(newImporterPolicy(config))
	r.importer.localPref = localPrefImported
	r.setPeers(nil)
	if config.KernelTable != 0 {
		r.kernel = r.newKernelWriter()
	}
	r.trust.Store(&trust{})
	return r
}

func (r *router) openFiles() (err error) {
	if r.keyStore, err = openKeyStore(r.config.DataDirectory.String()); err != nil {
		return err
	}
	r.signer.candidates = r.keyStore.keys
	r.restarted = detectRestart(r.config.DataDirectory.String())
	return r.startRecording()
}

func (r *router) close() {
	r.importer.withInputPaused(func() { r.importer.removed = true })
	r.lock(transition.CauseSession)
	r.recorder.recordEvent(transition.KindEnd, transition.Event{})
	r.closed = true
	r.table.Close()
	r.unlock()
	r.recorder.closeFile()
}

// readTables calls read with the mutex held, unless the tables are closed. A panic releases the mutex.
func (r *router) readTables(read func()) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closed {
		return errStopping
	}
	read()
	return nil
}

// lock begins a change to the tables. Transitions until unlock are recorded with the given cause.
func (r *router) lock(cause transition.Cause) {
	r.mutex.Lock()
	r.now = time.Now()
	r.recorder.begin(r.now, cause)
}

// unlock ends a change: it wakes the writers that have work and writes out the transition records.
// When deferred during a panic it ends the process, because net/http would recover and leave
// the router running on half-changed tables.
func (r *router) unlock() {
	if value := recover(); value != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", value, debug.Stack())
		os.Exit(1)
	}
	var buffer [16]signal
	signals := buffer[:0]
	for _, output := range r.outputs {
		if output.needsSignal {
			output.needsSignal, signals = false, append(signals, output.signal)
		}
	}
	if r.kernel != nil && r.kernel.changed.Len() > 0 {
		signals = append(signals, r.kernel.signal)
	}
	hasRecords := r.recorder.hasRecords()
	r.mutex.Unlock()
	if hasRecords {
		r.flushRecords()
	}
	for _, signal := range signals {
		signal.notify()
	}
}

// setPeers is called with configMutex and the mutex held, so either suffices for reading the slices.
func (r *router) setPeers(peers []*peer) {
	r.peers, r.senders = peers, append([]*peer{r.importer}, peers...)
}

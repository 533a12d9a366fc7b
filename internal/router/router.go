// Package router owns the router daemon. It connects the table (rib), the pipelines into and out of it
// (ingress, egress) and the recorder with BGP sessions, views, the signing key and the management API.
//
// Locks are taken in this order:
//
//  1. router.configMutex
//  2. peer.policyMutex
//  3. the mutex of an ingress.Receiver
//  4. the table's lock, through a transaction
//  5. the mutex of an egress.Sender, of the signer's state, or of the recorder's queue
//
// Parsing, cryptography and system calls happen outside transactions.
package router

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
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
	cycle      model.Cycle
	restarted  bool
	viewClient *view.Client
	signer     *signer.Signer
	table      *rib.Table
	ingress    *ingress.Pipeline
	egress     *egress.Pipeline
	recorder   recorder.Recorder
	local      *rib.Source
	// importer holds the routes of an MRT import.
	importer   *ingress.Receiver
	kernel     kernel
	peerStates peerStates
	// originationCount rises with each change to the routes of local.
	originationCount atomic.Uint64
	// snapshot is replaced within a transaction and may be read outside one.
	snapshot atomic.Pointer[validationSnapshot]
	// appliedSnapshot follows snapshot once no route under a removed key is in use. The API shows its view.
	appliedSnapshot atomic.Pointer[validationSnapshot]
	retainedKeys    retainedKeys
	report          reportState
	// advertising is closed when the router may send routes (RFC 4724 section 4.1).
	advertising chan struct{}

	sessionSignal, monitorSignal, reportSignal, drainSignal, fallbackSignal signal

	// configMutex serializes changes to the set of peers.
	configMutex sync.Mutex
	speaker     *bgp.Speaker
	loaded      *loadedConfig

	// The table's lock guards the remaining fields. peers also changes only under configMutex, so either suffices for reading it.
	peers    []*peer
	stopping bool
	signing  signingState
	fresh    bool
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
	background.ShortenTimeSlices()
	background.LimitGarbage()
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
	tasks := []func(context.Context) error{r.runSpeaker, r.followViews, r.monitorView, r.followKernel, r.monitorRouting}
	if loaded.BGPsec {
		tasks = append(tasks, r.sendReports, r.answerProbes, r.runFallback)
	}
	return process.Run(ctx, tasks...)
}

func newRouter(process *daemon.Daemon, config *Config, configPath string) *router {
	r := &router{
		daemon: process, logger: process.Logger, config: config, configPath: configPath, cycle: model.Cycle(config.Cycle),
		table: rib.NewTable(), advertising: make(chan struct{}), loaded: &loadedConfig{Config: &Config{}},
		sessionSignal: newSignal(), monitorSignal: newSignal(), reportSignal: newSignal(), drainSignal: newSignal(), fallbackSignal: newSignal(),
	}
	r.retainedKeys = retainedKeys{cycle: r.cycle, deadlines: map[model.KeyID]time.Duration{}}
	r.viewClient = view.NewClient(view.Options{
		Caches: config.Caches, ROASources: config.ROASources, NeedsKeys: config.BGPsec, StartedAt: clock.Now(),
		Cycle: config.Cycle.Duration(), Credentials: process.Credentials, DataDirectory: config.DataDirectory.String(), Logger: r.logger,
	})
	r.snapshot.Store(&validationSnapshot{cycle: r.cycle, origins: r.viewClient.GetOrigins()})
	r.appliedSnapshot.Store(r.snapshot.Load())
	r.ingress = ingress.NewPipeline(ingress.Options{
		StoreHints: func(tx *rib.Tx, index rib.Index, hints []p256.Hint) { r.egress.StoreHints(tx, index, hints) },
		Table:      r.table, Recorder: &r.recorder, ASN: config.ASN,
		RestartTime: config.RestartTime.Duration(), PredecessorTimeout: r.cycle.PredecessorTimeout(),
		RetentionLimit: r.cycle.FreshnessLimit(),
		GetValidator:   func() ingress.Validator { return r.snapshot.Load() },
		OnPending: func(*ingress.Receiver) {
			r.viewClient.RequestRefresh()
			r.fallbackSignal.notify()
		},
		OnAwaitingUnsigned: r.fallbackSignal.notify, OnEndOfRIB: r.sessionSignal.notify, BeforeCommit: r.updateFreshness,
	})
	r.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		r.egress = egress.NewPipeline(tx, egress.Options{
			Table: r.table, ASN: config.ASN, MaxResignDelay: r.cycle.EmergencyStallTimeout() / 2,
			ExternalRouteTime: r.cycle.RefreshTimeout(),
			EndOfRIBSent:      r.sessionSignal, KeyDrained: r.drainSignal,
			ValidateOrigin: func(prefix bgp.Prefix, originASN uint32) roa.State {
				return r.snapshot.Load().ValidateOrigin(prefix, originASN)
			},
		})
		tx.WatchDrainedKeys(r.drainSignal)
		r.local = tx.AddSource("", false)
		r.importer = r.ingress.AddReceiver(tx, importerName, false, r.logger.With("peer", importerName))
	})
	return r
}

func (r *router) openFiles() (err error) {
	if r.signer, err = signer.Open(r.config.DataDirectory.String(), r.config.ASN, r.cycle); err != nil {
		return err
	}
	r.signing.isMemberRevoked = r.isMemberRevoked()
	r.restarted = detectRestart(r.config.DataDirectory.String())
	if err := r.peerStates.loadFile(r.config.DataDirectory.String()); err != nil {
		return err
	}
	if err := r.openKernel(); err != nil {
		return err
	}
	return r.startRecording()
}

func (r *router) close() {
	r.table.Update(transition.CauseSession, func(tx *rib.Tx) {
		r.recorder.RecordEvent(tx, transition.KindEnd, transition.Event{})
		tx.CloseTable()
	})
	r.table.Close()
	r.recorder.Close()
	if r.kernel.monitor != nil {
		r.kernel.monitor.Close()
	}
}

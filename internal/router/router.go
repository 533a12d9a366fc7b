// Package router owns the router daemon. It connects the table (rib), the pipelines into and out of it
// (ingress, egress) and the recorder with BGP sessions, views, the signing key and the management API.
//
// Locks are taken in this order:
//
//  1. router.configMutex
//  2. viewApplier.switchMutex, and then peer.policyMutex, of which only the holder of configMutex takes several
//  3. the mutex of an ingress.Receiver, and then that of a migration's chunk
//  4. the table's lock, through a transaction
//  5. the mutex of the signingController
//  6. the mutex of an egress.Sender, of the signer's state, or of the recorder's queue
//
// The table's lock guards only the table and what follows its changes: output queues and the transition log.
// A peerSet, a signingController and a viewApplier own the other state, which is read without a transaction.
// Parsing, cryptography, logging and system calls happen outside transactions.
package router

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/cachetunnel"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/reverse"
	"pathseal.example/pathseal/internal/router/background"
	"pathseal.example/pathseal/internal/router/egress"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/relay/tunnel"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/station"
	"pathseal.example/pathseal/internal/router/transition"
	"pathseal.example/pathseal/internal/router/view"
)

// signals wake the router's goroutines through notify.Send.
type signals struct{ session, established, monitor, report, reported, drain, fallback chan struct{} }

func newSignals() signals {
	create := func() chan struct{} { return make(chan struct{}, 1) }
	return signals{
		session: create(), established: create(), monitor: create(), report: create(), reported: create(), drain: create(), fallback: create(),
	}
}

type router struct {
	daemon     *daemon.Daemon
	logger     *slog.Logger
	configPath string
	// config is the configuration at the start. Only settings that need a restart are read from it.
	config       *Config
	cycle        model.Cycle
	restarted    bool
	hasRunBefore bool
	// previousSessions is what the previous process left in sessionsFileName.
	previousSessions sessionEnds
	// idlePeerNames is what the previous process left in idlePeersFileName.
	idlePeerNames   []string
	originateWriter durable.TimeoutWriter
	viewClient      *view.Client
	relay           *tunnel.Service
	caDialer        *reverse.Dialer
	cacheTunnel     *cachetunnel.Endpoint
	stations        *station.Monitor
	views           *viewApplier
	signing         *signingController
	peers           peerSet
	table           *rib.Table
	ingress         *ingress.Pipeline
	egress          *egress.Pipeline
	recorder        recorder.Recorder
	local           *rib.Source
	// importer holds the routes of an MRT import.
	importer   *ingress.Receiver
	kernel     kernel
	peerStates peerStates
	// originationCount rises with each change to the routes of local.
	originationCount atomic.Uint64
	report           reportState
	// stalledPeers is nil before the first pass of refreshStalledPeers.
	stalledPeers atomic.Pointer[map[model.KeyID][]*peer]
	// viewWaitEnded is closed when the starting router is ready to validate, or has waited long enough.
	viewWaitEnded chan struct{}
	// advertising is closed when the router may send routes.
	advertising        chan struct{}
	endOfRIBGates      endOfRIBGates
	retainingPeerGates retainingPeerGates
	signals            signals
	// keyCommunitySemaphore lets one session at a time search the table for the routes that need key communities.
	keyCommunitySemaphore chan struct{}

	// lifetime ends when the router starts to stop.
	lifetime context.Context

	// configMutex serializes reloads and peer commands, and guards loaded.
	configMutex sync.Mutex
	loaded      *loadedConfig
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
	lifetime, endLifetime := context.WithCancel(ctx)
	defer endLifetime()
	r.lifetime = lifetime
	if err := r.openFiles(); err != nil {
		return err
	}
	defer r.stations.Close()
	if err := r.applyConfig(loaded); err != nil {
		return err
	}
	r.loadRevokedRoutes()
	r.viewClient.SetViewWait(r.computeViewWait())
	r.registerAPI()
	r.registerMetrics()
	process.SetReloadHook(r.reloadConfig)
	process.SendRenewal = r.sendRenewal
	tasks := []func(context.Context) error{r.runSpeaker, r.views.followViews, r.monitorView, r.followKernel, r.monitorRouting,
		r.saveIdlePeers, r.saveSessions, r.caDialer.Run, background.ReleaseIdleMemory}
	tasks = append(tasks, func(ctx context.Context) error {
		context.AfterFunc(ctx, endLifetime)
		<-lifetime.Done()
		return nil
	})
	if loaded.BGPsec {
		tasks = append(tasks, r.sendReports, r.answerProbes, r.runFallback, r.refreshStalledPeers, r.saveRevokedRoutes)
	}
	if leadTime := loaded.computeEarlyWithdrawal(); leadTime > 0 {
		tasks = append(tasks, func(ctx context.Context) error { return r.followExpiringKeys(ctx, leadTime) })
	}
	return process.Run(ctx, tasks...)
}

func newRouter(process *daemon.Daemon, config *Config, configPath string) *router {
	r := &router{
		daemon: process, logger: process.Logger, config: config, configPath: configPath, cycle: model.Cycle(config.Cycle),
		table: rib.NewTable(), loaded: &loadedConfig{Config: &Config{}},
		advertising: make(chan struct{}), endOfRIBGates: endOfRIBGates{byLink: map[*link]chan struct{}{}}, signals: newSignals(),
		relay: tunnel.NewService(config.ASN), viewWaitEnded: make(chan struct{}), caDialer: newCADialer(process, config),
		cacheTunnel: cachetunnel.NewEndpoint(), keyCommunitySemaphore: make(chan struct{}, 1), retainingPeerGates: newRetainingPeerGates(),
	}
	r.stations = station.NewMonitor(r.table, r.logger, process.Alarms, process.Name)
	r.viewClient = view.NewClient(view.Options{
		Caches: config.Caches, ROASources: config.ROASources, NeedsKeys: config.BGPsec, StartedAt: clock.Now(),
		Cycle: config.Cycle.Duration(), Credentials: process.Credentials, DataDirectory: config.DataDirectory.String(), Logger: r.logger,
		Relay: r.relay, OnRelayStatus: r.applyRelayStatus, Tunnel: r.cacheTunnel,
	})
	r.ingress = ingress.NewPipeline(ingress.Options{
		StoreHints: func(tx *rib.Tx, index rib.Index, hints []p256.Hint) { r.egress.StoreHints(tx, index, hints) },
		Table:      r.table, Recorder: &r.recorder, ASN: config.ASN,
		RestartTime: config.RestartTime.Duration(), DeferralLimit: r.cycle.LegacyRetentionLimit(),
		RetentionLimit: r.cycle.FreshnessLimit(), RevalidationTimeout: r.cycle.InputBarrierTimeout(),
		GetValidator: func() ingress.Validator { return r.views.getSnapshot() },
		OnPending: func(*ingress.Receiver) {
			r.viewClient.RequestRefresh()
			r.viewClient.RequestQuery()
			notify.Send(r.signals.fallback)
		},
		IsRelayOnly:  isRelayOnly,
		OnEndOfRIB:   func() { notify.Send(r.signals.session) },
		BeforeCommit: func(tx *rib.Tx) { r.views.recordStaleness(tx) },
	})
	r.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
		r.egress = egress.NewPipeline(tx, egress.Options{
			Table: r.table, ASN: config.ASN, UsesBGPsec: config.BGPsec, MaxResignDelay: r.cycle.EmergencyStallTimeout() / 2,
			ExternalRouteTime: r.cycle.ExternalRouteTime(), ReplacementTimeout: r.cycle.ReplacementTimeout(),
			EndOfRIBSent: r.signals.session, KeyDrained: r.signals.drain, RecordEvent: r.newEventRecorder(),
		})
		tx.WatchDrainedKeys(r.signals.drain)
		r.local = tx.AddSource("", false)
		r.importer = r.ingress.AddReceiver(tx, importerName, false, r.logger.With("peer", importerName))
	})
	r.signing = &signingController{
		asn: config.ASN, isEnabled: config.BGPsec, cycle: r.cycle, credentials: process.Credentials,
		egress: r.egress, recorder: &r.recorder, logger: r.logger, signals: r.signals,
	}
	r.views = &viewApplier{
		cycle: r.cycle, client: r.viewClient, table: r.table, ingress: r.ingress, egress: r.egress, recorder: &r.recorder,
		peers: &r.peers, signing: r.signing, logger: r.logger, signals: r.signals, onApplied: r.reportView,
	}
	r.views.initialize()
	return r
}

func (r *router) openFiles() (err error) {
	r.signing.signer, err = signer.Open(r.config.DataDirectory.String(), r.config.ASN, r.cycle)
	if err != nil {
		return err
	}
	r.signing.updateMembership()
	r.restarted, r.hasRunBefore = detectRestart(r.config.DataDirectory.String())
	r.loadIdlePeers()
	r.previousSessions = r.loadSessions()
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

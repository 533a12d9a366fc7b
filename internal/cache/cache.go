package cache

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/failover"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const maxTALBytes = 64 << 10

// Run runs the cache that the file at configPath describes until ctx ends or a signal stops it.
func Run(ctx context.Context, configPath string) error { return runCache(ctx, configPath, nil) }

func runCache(ctx context.Context, configPath string, discardingSync DiscardingSync) error {
	settings, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	tal, err := LoadTAL(settings.TALFile.String())
	if err != nil {
		return err
	}
	node, err := daemon.New(identity.RoleCache, settings.Common)
	if err != nil {
		return err
	}
	defer node.Close()
	cycle := settings.Cycle.Duration()
	mirror := rrdp.NewClient(node.Credentials, settings.Repository, cycle)
	defer mirror.Close()
	reportTransport := httpapi.NewClient(node.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer reportTransport.Close()

	var server *rtr.Server
	var reader *fetcher
	forwarder := report.NewForwarder(report.ForwarderOptions{
		Client: report.NewClient(reportTransport.HTTP, settings.Repository, cycle), Cycle: cycle, Push: settings.Push,
		OnProbes:            func(lists []api.ProbeList) { server.SetProbeLists(lists) },
		Logger:              node.Logger,
		ListenAddress:       settings.Listen,
		OnAwaitedPosition:   func(position model.Position) { reader.expediteRead(position) },
		ListStandardClients: func() []netip.Addr { return server.ListStandardClients() },
	})
	sessionID, err := allocateSessionID(settings.DataDirectory.String(), node.Logger)
	if err != nil {
		return err
	}
	sessionLimit := node.Descriptors.Reserve(rtr.MaxSessionCount, 2) // One is for each of listen and tcp_listen.
	node.SendRenewal = renewal.SendToServers(node.Credentials, settings.Repository)
	records, err := openRevocationStore(filepath.Join(settings.DataDirectory.String(), revocationFileName))
	if err != nil {
		node.Logger.Warn("reading the revocation records failed", "error", err)
	}
	recordTransport := httpapi.NewClient(node.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer recordTransport.Close()
	verifier := feed.Verifier{Credentials: node.Credentials, ReplicaCount: len(settings.Repository)}
	recordReader := feed.NewReader(recordTransport, verifier, records)
	mirror.ReadRevocations = recordReader.ReadUpTo
	server = rtr.NewServer(rtr.ServerOptions{
		Cycle: cycle, SessionID: sessionID, FirstSerial: rand.Uint32(), Credentials: node.Credentials, SessionLimit: sessionLimit,
		OnReport: forwarder.Submit, OnDisconnect: forwarder.MarkDisconnected, OnRefreshRequest: func() { reader.requestRead() },
		OnBatch:        func(batch revocation.Batch) { addReturnedBatch(batch, verifier, records, reader) },
		ForwardRenewal: node.SendRenewal, GetRepositoryTime: recordReader.GetRepositoryTime, Logger: node.Logger,
	})
	output := newPublisher(tal, server, records.GetLog, node.Alarms, cycle)
	output.trust = trustFollower{talPath: settings.TALFile.String(), node: node}
	endedOriginsPath := filepath.Join(settings.DataDirectory.String(), endedOriginsFileName)
	if err := output.loadEndedOrigins(endedOriginsPath); err != nil {
		node.Logger.Warn("reading the ended origins failed", "path", endedOriginsPath, "error", err)
	}
	var source repository
	var tasks []func(context.Context) error
	if discardingSync != nil {
		source, output.validate = discardingMirror{mirror, discardingSync}, acceptEmptyView
	} else {
		mirrorPath := filepath.Join(settings.DataDirectory.String(), mirrorFileName)
		runStore := addMirrorStore(mirror, output, mirrorPath, node.Logger)
		archived, runArchive := addArchive(node, settings, mirror)
		source, tasks = archived, append(tasks, newTask(runStore), newTask(runArchive))
	}
	reader = newFetcher(source, output, cycle)
	reader.checkReplicaList = func(update *rrdp.Update) {
		node.CheckReplicaList(settings.Repository, update.ReplicaCount, update.SuccessorReplicas)
	}
	replicas := failover.NewGroup(settings.Repository, cycle)
	follower := &revocationFollower{fetcher: reader, replicas: replicas, readChanges: recordReader.ReadChanges, isPushed: settings.Push}
	renewer := &batchRenewer{records, node.Credentials, func(ctx context.Context, keys []model.KeyID) (revocation.Batch, error) {
		return failover.Call(ctx, replicas, 0, func(ctx context.Context, attempt failover.Attempt) (revocation.Batch, error) {
			return recordReader.FetchVerifiedBatch(ctx, attempt.BaseURL, keys)
		})
	}}
	registerAPI(node, reader)
	registerMetrics(node, reader)

	tasks = append(tasks, newTask(reader.runReads), newTask(output.runTimer), newTask(forwarder.Run),
		newTask(func(ctx context.Context) { output.saveEndedOrigins(ctx, endedOriginsPath, node.Logger) }),
		newTask(func(ctx context.Context) { records.run(ctx, cycle, node.Alarms) }),
		newTask(func(ctx context.Context) { renewer.run(ctx, model.Cycle(cycle)) }),
		newTask(follower.run), newTask((&batchDistributor{publisher: output, store: records}).run),
		newListenerTask(settings.Listen, server.ServeTLS), newListenerTask(settings.TCPListen, server.ServeTCP))
	if settings.Push {
		tasks = append(tasks, newTask(reader.runLongPoll))
	}
	return node.Run(ctx, tasks...)
}

// LoadTAL reads a trust anchor locator. Every error is a config.InputError.
func LoadTAL(path string) (*rpki.TAL, error) {
	text, err := config.ReadText(path, maxTALBytes)
	if err != nil {
		return nil, err
	}
	tal, err := rpki.ParseTAL(text)
	if err != nil {
		return nil, config.NewFileError(path, err)
	}
	return tal, nil
}

func newTask(run func(context.Context)) func(context.Context) error {
	return func(ctx context.Context) error {
		run(ctx)
		return nil
	}
}

// newListenerTask returns a task that does nothing if address is empty.
func newListenerTask(address string, serve func(context.Context, net.Listener) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if address == "" {
			return nil
		}
		listener, err := host.Listen(ctx, address)
		if err != nil {
			return err
		}
		return serve(ctx, listener)
	}
}

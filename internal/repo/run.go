package repo

import (
	"context"
	"errors"
	"net/http"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/revocation"
)

// Run runs the replica that the file at configPath describes until ctx ends or a signal stops it.
func Run(ctx context.Context, configPath string) error {
	settings, err := LoadConfig(configPath)
	if err != nil {
		return err
	}
	process, err := daemon.New(identity.RoleRepo, settings.Common)
	if err != nil {
		return err
	}
	defer process.Close()
	r, err := openReplica(process, settings)
	if err != nil {
		return err
	}
	return r.serveRequests(ctx, configPath, settings)
}

func (r *replica) serveRequests(ctx context.Context, configPath string, settings *Config) error {
	process := r.process
	process.Mux.CheckCaller = r.checkMemberRevocation
	r.registerRoutes(process.Mux)
	r.registerMetrics()
	process.SendRenewal = func(ctx context.Context, request identity.RenewalRequest) (api.RenewalAnswer, error) {
		var addresses []string
		for _, replica := range *r.transport.replicas.Load() {
			addresses = append(addresses, replica.Address)
		}
		return renewal.SendToServers(process.Credentials, addresses)(ctx, request)
	}
	process.SetReadyFunc(func() bool { return hasLeader(r.view.Load()) })
	process.SetReloadHook(func() error {
		reloaded, err := LoadConfig(configPath)
		if err != nil {
			return err
		}
		if reloaded.Common != settings.Common {
			return config.InputErrorf("only [[replica]] tables can change without a restart")
		}
		return r.transport.setReplicas(reloaded.Replicas)
	})
	storePeerChains := func(ctx context.Context) error {
		go peerChains{process}.runUpdates(ctx, settings.Cycle.Duration()) // A hung disk must not delay the exit.
		return nil
	}
	err := process.Run(ctx, storePeerChains, r.runLoop, r.transport.runSenders, r.monitorAlarms, r.followTrust, r.upgradeFormat,
		r.monitorQuorum, r.storeReportedFacts, r.followClocks, r.runRestoration,
		r.revocations.Run, r.deriveRevocations, r.closeReportStream, r.runRevocationImport, r.enforceOrders)
	return errors.Join(err, r.storage.Close())
}

func (r *replica) registerRoutes(mux *httpapi.Mux) {
	mux.IsShared, mux.GetShedTerm = true, r.getShedTerm
	mux.MarkQueries(api.PathLedgerEntries, api.PathLedgerSummary, api.PathLogRead, api.PathOrderProgress, api.PathArchiveIndex,
		api.PathMemberWatch, revocation.PathBatch)
	mux.MarkRoutine(append([]string{pathMessages, pathReportStream, api.PathLease, api.PathTLSRenewal}, report.Paths...)...)
	r.registerClockRoute(mux)
	registerRRDPRoutes(mux, r)
	registerWriteRoutes(mux, r)
	r.revocations.RegisterRoutes(mux)
	httpapi.HandleQuery(mux, "GET "+api.PathRepoStatus, httpapi.AllowAnyNetwork(), r.serveStatus)
	mux.Handle("POST "+pathMessages, httpapi.AllowFederation(identity.RoleRepo), errorHandler(r.transport.receiveBatch))
	mux.Handle("POST "+pathReportStream, httpapi.AllowFederation(identity.RoleRepo), errorHandler(r.serveReportStream))
	httpapi.HandleQuery(mux, "GET "+api.PathCacheHosts, httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleRepo), r.serveCacheHosts)
	httpapi.HandleQuery(mux, "GET "+api.PathPeerCacheHosts, httpapi.AllowAnyNetwork(identity.RoleCA), r.servePeerCacheHosts)
	for _, path := range report.Paths {
		mux.Handle("POST "+path, httpapi.AllowAnyNetwork(), errorHandler(r.serveReport))
	}
}

// minShedPublisherCount is the size of a federation whose leader is busy enough with reports to leave the members' caches to
// the followers. In a smaller one, the nearest replica matters more.
const minShedPublisherCount = 256

func (r *replica) getShedTerm(request *http.Request) uint64 {
	if view := r.view.Load(); view.leaderID == r.id && len(view.state.Publishers) >= minShedPublisherCount {
		if caller := httpapi.GetCaller(request); caller.Role == identity.RoleCache && !caller.IsFederation() {
			return view.status.Term
		}
	}
	return 0
}

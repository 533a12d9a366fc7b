// Package hosting owns the process in which the federation runs members' CAs. Each is the CA of package member, with its own keys,
// TLS identity, lease and files. This package starts and stops them, and passes each its requests.
package hosting

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/tlsrevocation"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxStartingCount bounds the CAs that start at once without a request, so that one with a request finds no long queue.
const maxStartingCount = 32

type host struct {
	ca.Hosting
	role       ca.Role
	repository *publication.Client
	lease      *lease.Renewer
	leaseFile  *ca.StateFile[lease.State]
	// trust is the last trust material that the repository has returned.
	trust      atomic.Pointer[api.Trust]
	term       atomic.Pointer[term]
	startSlots chan struct{}
	limiter    requestLimiter
	// filesChanged wakes runReplication.
	filesChanged chan struct{}
	// lastChanges and possibleLossCount are those of observePossibleLoss.
	lastChanges       *api.MemberChanges
	possibleLossCount notify.Counter

	// lifetime ends with the daemon's tasks, and running counts the goroutines of the tenants.
	lifetime context.Context
	running  sync.WaitGroup
	// storeMutex serializes the changes of the hosted directory and of tenants.
	storeMutex sync.Mutex
	mutex      sync.Mutex
	tenants    map[uint32]*tenant
}

// term is a period in which the process is the standby, or is not.
type term struct {
	// ctx ends once host.term has the next term.
	ctx       context.Context
	end       context.CancelFunc
	isStandby bool
	// granted closes when the process holds the lease. Until then only a request starts a CA, as in a repository without a leader.
	granted chan struct{}
}

// Run runs the hosting process that settings describes until ctx ends or the process is signalled. role is that of a member's CA.
func Run(ctx context.Context, settings *ca.Config, role ca.Role) error {
	process, err := daemon.New(identity.RoleHostedCA, settings.Common)
	if err != nil {
		return err
	}
	defer process.Close()
	h := &host{
		role: role, repository: publication.NewClient(process.Credentials, settings.Repository, settings.Cycle.Duration()),
		leaseFile:  ca.NewLeaseFile(settings, process.Alarms),
		startSlots: make(chan struct{}, maxStartingCount), filesChanged: make(chan struct{}, 1), tenants: map[uint32]*tenant{},
	}
	defer h.repository.Close()
	state, err := h.leaseFile.LoadState()
	if err = errors.Join(err, durable.CreateDirectory(settings.HostedDirectory.String(), 0o700)); err != nil {
		return err
	}
	h.Hosting = ca.Hosting{
		Settings: settings, Daemon: process, ObjectKeys: publisher.NewObjectKeySource(), Watch: publication.NewWatch(h.repository),
		Holder: lease.DescribeHolder(process.Name, settings.APIListen), GetLease: h.getHeldLease,
	}
	defer h.ObjectKeys.Close()
	h.lease = lease.NewRenewer(h.Holder, state)
	var stopTenants context.CancelFunc
	h.lifetime, stopTenants = context.WithCancel(ctx)
	defer h.running.Wait()
	defer stopTenants()
	h.startTerm()
	if err := h.scanDirectory(); err != nil {
		return err
	}
	h.registerRoutes()
	h.registerMetrics()
	process.SetReloadHook(h.scanDirectory)
	process.SendRenewal = renewal.SendToServers(process.Credentials, settings.Repository)
	holdFederationLog := func(ctx context.Context) error { return ca.HoldFederationLog(ctx, settings, process, h.repository) }
	return process.Run(ctx, h.runLease, h.runWatch, h.runScans, h.runReplication, holdFederationLog, paceCollector)
}

func (h *host) getHeldLease() api.LeaseID {
	if status := h.lease.GetStatus(); status.State == api.LeaseActive {
		return status.LeaseID
	}
	return api.LeaseID{}
}

func (h *host) startTerm() *term {
	next := &term{isStandby: h.lease.GetStatus().State == api.LeaseStandby, granted: make(chan struct{})}
	next.ctx, next.end = context.WithCancel(h.lifetime)
	if previous := h.term.Swap(next); previous != nil {
		previous.end()
	}
	h.Daemon.Logger.Info("hosting role", "standby", next.isStandby)
	return next
}

func (t *term) isGranted() bool {
	select {
	case <-t.granted:
		return true
	default:
		return false
	}
}

// runLease starts a term whenever the process changes between active and standby.
func (h *host) runLease(ctx context.Context) error {
	for {
		err := h.lease.Run(ctx, lease.Options{
			Repository: h.repository, Duration: lease.ComputeDuration(h.Settings.Cycle.Duration()),
			SaveState: h.leaseFile.SaveState, ObserveResult: h.observeLease,
		})
		if !errors.Is(err, lease.ErrRoleChanged) {
			return err
		}
		h.startTerm()
	}
}

func (h *host) observeLease(response api.LeaseResponse, err error) {
	ca.SetErrorAlarm(h.Daemon.Alarms, ca.AlarmRepositoryUnreachable, daemon.SeverityWarning, err)
	if err != nil {
		return
	}
	h.Daemon.CheckReplicaList(h.Settings.Repository, response.ReplicaCount, response.SuccessorReplicas)
	h.Daemon.Alarms.CheckClock(h.repository.EstimateTime())
	if current := h.term.Load(); response.Granted && !current.isStandby {
		h.lease.ConfirmRecovery()
		if !current.isGranted() {
			close(current.granted)
		}
	}
}

func (h *host) runWatch(ctx context.Context) error {
	h.Watch.Run(ctx, lease.ComputeDuration(h.Settings.Cycle.Duration())/6, h.applyChanges)
	return nil
}

// applyChanges reads the trust material once for all CAs, and makes a superseded process stop them at once.
func (h *host) applyChanges(ctx context.Context, changes api.MemberChanges) error {
	h.observePossibleLoss(changes)
	if changes.HostingLease != h.lease.GetStatus().LeaseID {
		h.lease.RequestUpdate()
	}
	if known := h.trust.Load(); known != nil && known.Hash == changes.TrustHash {
		return nil
	}
	trust, err := h.repository.ReadTrust(ctx)
	if err != nil {
		return err
	}
	if err = tlsrevocation.ExchangeUpdate(ctx, h.Daemon, trust, h.repository.PushTrust); err != nil {
		trust.Hash = "" // The next call repeats the exchange.
	}
	h.trust.Store(&trust)
	return err
}

func (h *host) getTenant(asn uint32) *tenant {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.tenants[asn]
}

// listTenants returns the tenants in order of ASN.
func (h *host) listTenants() []*tenant {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tenants := make([]*tenant, 0, len(h.tenants))
	for _, asn := range slices.Sorted(maps.Keys(h.tenants)) {
		tenants = append(tenants, h.tenants[asn])
	}
	return tenants
}

func (h *host) getLeaseStatus(*http.Request) (api.LeaseStatus, error) {
	status := h.lease.GetStatus()
	status.LedgerPosition, status.Repository = h.Watch.GetLedgerPosition(), h.Settings.Repository
	return status, nil
}

func (h *host) registerRoutes() {
	mux := h.Daemon.Mux
	h.Daemon.WrapAPI = h.wrapAPI
	httpapi.HandleQuery(mux, "GET "+api.PathLease, httpapi.AllowRead, h.getLeaseStatus)
	httpapi.HandleQuery(mux, "POST "+api.PathLease, httpapi.AllowFederation(identity.RoleOperator),
		func(request *http.Request) (api.LeaseStatus, error) {
			return ca.TakeOverLease(request, h.lease, h.Daemon)
		})
	httpapi.HandleQuery(mux, "GET "+api.PathHostedMembers, httpapi.AllowRead, func(*http.Request) ([]api.HostedMember, error) {
		return h.describeTenants(), nil
	})
	allowKeys := func(server, caller identity.Identity) bool {
		return httpapi.AllowFederation(identity.RoleHostedCA)(server, caller) ||
			caller == identity.Identity{ASN: identity.FederationASN, Role: identity.RoleOperator, Name: api.HostingOperatorName}
	}
	httpapi.HandleQuery(mux, "POST "+api.PathHostedMembers+"/{asn}", allowKeys, h.handleExport)
	httpapi.HandleJSON(mux, "POST "+api.PathHostedMembers, allowKeys, func(_ *http.Request, files api.HostedFiles) (struct{}, error) {
		defer notify.Send(h.filesChanged)
		return struct{}{}, h.storeFiles(files)
	})
	mux.HandleFunc("/v1/", httpapi.AllowAnyNetwork(), func(writer http.ResponseWriter, request *http.Request) {
		if caller := httpapi.GetCaller(request); !caller.IsFederation() {
			httpapi.WriteError(writer, httpapi.Errorf(http.StatusNotFound, "this process does not host the CA of AS%d", caller.ASN))
			return
		}
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusNotFound, "this process hosts members' CAs: address one as ASNUMBER@HOST:PORT"))
	})
}

// getScanInterval bounds the time until the process notices a changed file.
func (h *host) getScanInterval() time.Duration {
	return min(max(h.Settings.Cycle.Duration()/6, 250*time.Millisecond), 10*time.Second)
}

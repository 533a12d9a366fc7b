package ca

import (
	"context"
	"crypto"
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	leaseFileName = "lease.json"

	// alarmLeaseNotSaved (critical) means that the lease cannot be written. Action: Free space, or repair the disk.
	alarmLeaseNotSaved = "lease_not_saved"
	// alarmSuperseded (warning) means that another process took the lease, and this one is now a standby. Action: Check that the new holder
	// is yours. A restart clears the alarm.
	alarmSuperseded = "ca_superseded"
	// alarmNotCertified (critical) means that the trust anchor has revoked this CA, or certifies another key. Action: Send the federation a
	// new `member request`.
	alarmNotCertified = "ca_not_certified"
)

// NewLeaseFile returns the file of a lease.Renewer.
func NewLeaseFile(settings *Config, alarms *daemon.Alarms) *StateFile[lease.State] {
	return NewStateFile[lease.State](settings, leaseFileName, alarms, alarmLeaseNotSaved)
}

// openLease creates the process's Renewer unless it has one, and serves the lease's status.
func (n *Node) openLease() error {
	n.leaseFile = NewLeaseFile(n.Settings, n.Daemon.Alarms)
	if n.Lease == nil {
		state, err := n.leaseFile.LoadState()
		if err != nil {
			return err
		}
		n.Lease = lease.NewRenewer(n.describeHolder(), state)
	}
	n.Repository.SetLease(n.Lease.GetLease().LeaseID)
	httpapi.HandleQuery(n.Daemon.Mux, "GET "+api.PathLease, httpapi.AllowRead, func(*http.Request) (api.LeaseStatus, error) {
		status := n.Lease.GetStatus()
		status.LedgerPosition = n.Ledger.GetView().Position
		status.Repository = n.Settings.Repository
		return status, nil
	})
	httpapi.HandleQuery(n.Daemon.Mux, "POST "+api.PathLease, httpapi.AllowSameNetwork(identity.RoleOperator), n.handleTakeover)
	n.Daemon.AddGauge("pathseal_ca_lease_held", "1 if this process holds its network's lease.",
		func() float64 { return ConvertBool(n.Lease.GetStatus().State == api.LeaseActive) })
	return nil
}

func (n *Node) describeHolder() string {
	if n.IsHosted() {
		return api.HostedHolderPrefix + n.hosting.Holder
	}
	return lease.DescribeHolder(n.Daemon.Name, n.Settings.APIListen)
}

func (n *Node) handleTakeover(request *http.Request) (api.LeaseStatus, error) {
	return TakeOverLease(request, n.Lease, n.Daemon)
}

// TakeOverLease answers an operator's request to make process the holder.
func TakeOverLease(request *http.Request, renewer *lease.Renewer, process *daemon.Daemon) (api.LeaseStatus, error) {
	process.Logger.Info("lease takeover requested", "actor", httpapi.GetCaller(request).String())
	ctx, cancel := context.WithTimeout(request.Context(), AcknowledgementTimeout)
	defer cancel()
	renewer.TakeOver(ctx)
	status := renewer.GetStatus()
	if status.State != api.LeaseActive || status.Error != "" {
		return status, httpapi.Errorf(http.StatusServiceUnavailable, "the repository has not confirmed the lease: %s", status.Error)
	}
	return status, nil
}

// runLease returns lease.ErrRoleChanged when this process gains or loses the lease.
func (n *Node) runLease(ctx context.Context) error {
	options := lease.Options{
		Repository: n.Repository, Duration: lease.ComputeDuration(n.Settings.Cycle.Duration()),
		GetKey:    func() crypto.Signer { return n.GetIssuer().Key },
		SaveState: n.leaseFile.SaveState, ObserveResult: n.observeLease,
	}
	if n.IsHosted() {
		options.Watch, options.GetHostingLease = n.Repository.Watch, n.hosting.GetLease
	}
	return n.Lease.Run(ctx, options)
}

func (n *Node) observeLease(response api.LeaseResponse, err error) {
	n.keyRollover.observeLease(response, err)
	if err == nil {
		n.Daemon.CheckReplicaList(n.Settings.Repository, response.ReplicaCount, response.SuccessorReplicas)
	}
	if isForbidden := httpapi.GetStatus(err) == http.StatusForbidden; isForbidden || err == nil {
		n.isUncertified.Store(isForbidden)
		n.Daemon.Alarms.Set(isForbidden, alarmNotCertified, daemon.SeverityCritical, fmt.Sprintf("the repository refuses this CA: %v", err))
	}
	switch n.Lease.GetStatus().State {
	case api.LeaseAcquiring:
		SetErrorAlarm(n.Daemon.Alarms, publisher.AlarmPublicationFailed, daemon.SeverityWarning, err)
	case api.LeaseStandby:
		SetErrorAlarm(n.Daemon.Alarms, AlarmRepositoryUnreachable, daemon.SeverityWarning, err)
		n.Daemon.SetReady(err == nil)
	case api.LeaseActive:
		if err == nil {
			n.Publisher.ObserveLease(response)
		}
	}
}

// runStandby waits for the lease. Meanwhile the process refuses every request that needs it.
func (n *Node) runStandby(ctx context.Context) error {
	describeStandby := func() string {
		if holder := n.Lease.GetStatus().Holder; holder != "" {
			return "this CA is a standby and can change nothing: " + holder + " holds the lease"
		}
		return "this CA is a standby and can change nothing: it has not reached the repository"
	}
	n.Daemon.Logger.Info("standing by", "reason", describeStandby())
	n.Daemon.Alarms.Set(n.wasActive.Load(), alarmSuperseded, daemon.SeverityWarning, "superseded while running; "+describeStandby())
	refuseRequest := func(writer http.ResponseWriter, _ *http.Request) {
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusConflict, "%s", describeStandby()))
	}
	n.Daemon.Mux.HandleFunc("/v1/", httpapi.AllowRead, refuseRequest)
	n.Daemon.Mux.HandleFunc("POST "+api.PathTLSRenewal, httpapi.AllowPublic, refuseRequest) // A holder asks all its CAs at once.
	n.SetReloadHook(func(*LoadedConfig) error { return nil })
	tasks := []func(context.Context) error{n.followLedger, n.runLease, n.keyRollover.runSteps, n.publishTLSRevocations}
	if n.role.OpenStandby != nil {
		roleTasks, err := n.role.OpenStandby(ctx, n)
		if err != nil {
			return err
		}
		tasks = append(tasks, roleTasks...)
	}
	tasks = append(tasks, n.renewMembership, n.holdFederationLog, n.watchKeyStore)
	if n.role.RunStandby != nil {
		tasks = append(tasks, func(ctx context.Context) error { return n.role.RunStandby(ctx, n) })
	}
	return n.Daemon.Run(ctx, tasks...)
}

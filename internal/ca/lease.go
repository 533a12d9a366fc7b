package ca

import (
	"context"
	"crypto"
	"fmt"
	"net/http"
	"os"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	leaseFileName = "lease.json"

	alarmLeaseNotSaved = "lease_not_saved"
	alarmSuperseded    = "ca_superseded"
	alarmNotCertified  = "ca_not_certified"
)

// describeHolder names this process by its API address, which no other process on the host can have.
func (n *node) describeHolder() string {
	host, _ := os.Hostname() // An empty name only makes the description less specific.
	if n.settings.APIListen == "" {
		return fmt.Sprintf("%s (process %d on host %s)", n.daemon.Name, os.Getpid(), host)
	}
	return fmt.Sprintf("%s (%s on host %s)", n.daemon.Name, n.settings.APIListen, host)
}

// openLease creates the process's Keeper unless it has one, and serves the lease's status.
func (n *node) openLease() error {
	n.leaseFile = newStateFile[lease.State](n.settings, leaseFileName, n.daemon.Alarms, alarmLeaseNotSaved)
	if n.lease == nil {
		state, err := n.leaseFile.loadState()
		if err != nil {
			return err
		}
		n.lease = lease.NewKeeper(n.describeHolder(), state)
	}
	n.repository.SetLease(n.lease.GetLease().LeaseID)
	httpapi.HandleQuery(n.daemon.Mux, "GET "+api.PathLease, httpapi.AllowRead, func(*http.Request) (api.LeaseStatus, error) {
		return n.lease.GetStatus(), nil
	})
	httpapi.HandleQuery(n.daemon.Mux, "POST "+api.PathLease, httpapi.AllowSameNetwork(identity.RoleOperator), n.handleTakeover)
	n.daemon.AddGauge("pathseal_ca_lease_held", "1 if this process holds its network's lease.",
		func() float64 { return convertBool(n.lease.GetStatus().State == api.LeaseActive) })
	return nil
}

func (n *node) handleTakeover(request *http.Request) (api.LeaseStatus, error) {
	n.daemon.Logger.Info("lease takeover requested", "actor", httpapi.GetCaller(request).String())
	ctx, cancel := context.WithTimeout(request.Context(), acknowledgementTimeout)
	defer cancel()
	n.lease.TakeOver(ctx)
	status := n.lease.GetStatus()
	if status.State != api.LeaseActive || status.Error != "" {
		return status, httpapi.Errorf(http.StatusServiceUnavailable, "the repository has not confirmed the lease: %s", status.Error)
	}
	return status, nil
}

// runLease returns lease.ErrRoleChanged when this process gains or loses the lease.
func (n *node) runLease(ctx context.Context) error {
	return n.lease.Run(ctx, lease.Options{
		Repository: n.repository, Duration: lease.ComputeDuration(n.settings.Cycle.Duration()),
		GetKey:    func() crypto.Signer { return n.getIssuer().Key },
		SaveState: n.leaseFile.saveState, ObserveResult: n.observeLease,
	})
}

func (n *node) observeLease(response api.LeaseResponse, err error) {
	n.keyRollover.observeLease(response, err)
	if isForbidden := httpapi.GetStatus(err) == http.StatusForbidden; isForbidden || err == nil {
		n.isUncertified.Store(isForbidden)
		n.daemon.Alarms.Set(isForbidden, alarmNotCertified, daemon.SeverityCritical, fmt.Sprintf("the repository refuses this CA: %v", err))
	}
	switch n.lease.GetStatus().State {
	case api.LeaseAcquiring:
		setErrorAlarm(n.daemon.Alarms, publisher.AlarmPublicationFailed, daemon.SeverityWarning, err)
	case api.LeaseStandby:
		setErrorAlarm(n.daemon.Alarms, alarmRepositoryUnreachable, daemon.SeverityWarning, err)
		n.daemon.SetReady(err == nil)
	case api.LeaseActive:
		if err == nil {
			n.publisher.ObserveLease(response)
		}
	}
}

// runStandby waits for the lease. Meanwhile the process refuses every request that needs it.
func (n *node) runStandby(ctx context.Context) error {
	describeStandby := func() string {
		if holder := n.lease.GetStatus().Holder; holder != "" {
			return "this CA is a standby and can change nothing: " + holder + " holds the lease"
		}
		return "this CA is a standby and can change nothing: it has not reached the repository"
	}
	n.daemon.Logger.Info("standing by", "reason", describeStandby())
	n.daemon.Alarms.Set(n.wasActive.Load(), alarmSuperseded, daemon.SeverityWarning, "superseded while running; "+describeStandby())
	n.daemon.Mux.HandleFunc("/v1/", httpapi.AllowRead, func(writer http.ResponseWriter, _ *http.Request) {
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusConflict, "%s", describeStandby()))
	})
	n.setReloadHook(func(reloaded *memberSettings) error {
		n.setRoster(reloaded.Routers)
		return nil
	})
	n.wasStandby = true
	return n.daemon.Run(ctx, n.compareWithActive, n.runLease, n.keyRollover.runSteps)
}

// compareWithActive checks once per cycle that the standby has the configuration of the active CA.
func (n *node) compareWithActive(ctx context.Context) error {
	for clock.Sleep(ctx, n.settings.Cycle.Duration()) {
		_ = n.publisher.CompareInputs(ctx) // runLease raises the alarm for an unreachable repository.
	}
	return nil
}

package ca

import (
	"context"

	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
)

// alarmFederationLogNotSaved (warning) means that the copy of the federation's log cannot be written. Action: Free space, or repair the
// disk.
const alarmFederationLogNotSaved = "federation_log_not_saved"

// holdFederationLog makes a member's CA keep a copy of the federation's log, and push what a recovery has lost of it, until ctx ends.
func (n *Node) holdFederationLog(ctx context.Context) error {
	if n.Settings.TrustAnchor || n.IsHosted() { // Its role or its process follows that log.
		return nil
	}
	return HoldFederationLog(ctx, n.Settings, n.Daemon, n.Repository)
}

// HoldFederationLog keeps a copy of the federation's log in the data directory, until ctx ends.
func HoldFederationLog(ctx context.Context, settings *Config, process *daemon.Daemon, repository logclient.Repository) error {
	log, err := logclient.Open(logclient.Options[struct{}]{
		Fold: logclient.NoFold{}, Repository: repository, Cycle: model.Cycle(settings.Cycle), Directory: settings.DataDirectory.String(),
		IsTrustedKey: func(model.SKI) bool { return true }, // Nothing acts on this copy, and the repository verifies a push.
		Logger:       process.Logger,
		ObserveSave: func(err error) {
			SetErrorAlarm(process.Alarms, alarmFederationLogNotSaved, daemon.SeverityWarning, err)
		},
	})
	if err != nil {
		return err
	}
	return log.Run(ctx)
}

// ObserveFederationLogSave receives the result of each write of this host's copy of the federation's log.
func (n *Node) ObserveFederationLogSave(err error) {
	SetErrorAlarm(n.Daemon.Alarms, alarmFederationLogNotSaved, daemon.SeverityWarning, err)
}

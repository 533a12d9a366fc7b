package member

import (
	"fmt"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
)

// Codes of the alarms about routers.
const (
	// alarmKeyNotIssued (critical) means that a router certificate could not be created. Action: Fix the cause in the text.
	alarmKeyNotIssued = "key_not_issued"
	// alarmRouterStateNotSaved (critical) means that the routers' state cannot be written. Action: Free space, or repair the disk.
	alarmRouterStateNotSaved = "router_state_not_saved"
	// alarmEventLogFailed (warning) means that `event_log_file` cannot be written. Action: Free space, or repair the disk.
	alarmEventLogFailed = "event_log_failed"
	// alarmKeyOverdue (warning) means that a router key is older than `key_lifetime`. Action: Run `rollover status`. Resume a frozen
	// schedule.
	alarmKeyOverdue = "key_overdue"
	// alarmGateHeld (warning) means that a rollover has been in one phase for three cycles. Action: Run `rollover status`, which names the
	// routers that hold it.
	alarmGateHeld = "gate_held"
	// alarmGateOverridden (critical) means that a gate was opened in spite of blocking routers in the last 24 hours. Action: Check those
	// routers for lost routes.
	alarmGateOverridden = "gate_overridden"
	// alarmRouterUnreachable (warning) means that a router does not answer the CA. Action: Run `rollover status`, which shows the error.
	alarmRouterUnreachable = "router_unreachable"
	// alarmRouterConnectedTwice (critical) means that two hosts or processes use one router's credentials. The text has the address of
	// one, which may be yours. If both have been connected, it stays until the router has new credentials or the CA restarts.
	// Action: If either is not yours, revoke the credentials and start an emergency.
	alarmRouterConnectedTwice = "router_connected_twice"
	// alarmRouterQuarantined (warning) means that a router gets no key. Action: Once it is trusted again, run `rollover start`.
	alarmRouterQuarantined = "router_quarantined"
	// alarmRevocationUnpublished (critical) means that the repository has not acknowledged a revocation or an emergency for 3 seconds.
	// Action: Run `key revoke`, which needs no leader, and `repo status`.
	alarmRevocationUnpublished = "revocation_unpublished"
	// alarmRouterLosingKeys (warning) means that a router has repeatedly reported the loss of its key. Action: Check its data directory.
	alarmRouterLosingKeys = "router_losing_keys"
	// alarmReplacementSuspended (critical) means that a router has lost five replacement keys, and gets no more. Action: Repair it, and run
	// `rollover start`.
	alarmReplacementSuspended = "key_replacement_suspended"
	// alarmCommandMissing (warning) means that an external router's command does not exist or is not executable. Action: Restore the file.
	alarmCommandMissing = "router_command_missing"
	// alarmOperatorNeeded (warning) means that an external router's rollover waits for its operator. Action: Take the step in the text.
	alarmOperatorNeeded = "operator_action_needed"
	// alarmCommandFailed (warning) means that an external router's command has failed. The CA repeats it. Action: Run `rollover status`,
	// which shows the error.
	alarmCommandFailed = "router_command_failed"
	// alarmNoRTRSession (critical) means that an external router has no RTR session, so it learns no new keys. Action: Restart its RTR
	// session.
	alarmNoRTRSession = "router_without_rtr_session"
	// alarmRevokedKeyInUse (critical) means that a router could not be told of its key's revocation. Action: Stop its signing, or restore its
	// connection to the CA.
	alarmRevokedKeyInUse = "revoked_key_in_use"
)

// revocationAlarmDelay keeps the normal duration of a publication from raising alarmRevocationUnpublished.
const revocationAlarmDelay = 3 * time.Second

var routerAlarms = []struct {
	code     string
	severity daemon.Severity
	text     string
}{
	{alarmKeyOverdue, daemon.SeverityWarning, "keys are older than key_lifetime"},
	{alarmGateHeld, daemon.SeverityWarning, "rollovers have been held for three cycles"},
	{alarmRouterUnreachable, daemon.SeverityWarning, "routers do not answer the CA"},
	{alarmRouterConnectedTwice, daemon.SeverityCritical, "two processes have connected with the credentials of each of these routers"},
	{alarmRouterQuarantined, daemon.SeverityWarning, "routers get no key until a rollover is started"},
	{alarmRevocationUnpublished, daemon.SeverityCritical,
		"the repository has not acknowledged a revocation or emergency, so the keys of these routers may still be valid"},
	{alarmRouterLosingKeys, daemon.SeverityWarning, "routers have repeatedly reported the loss of their key"},
	{alarmReplacementSuspended, daemon.SeverityCritical,
		"routers have lost too many keys, may be compromised, and get no key until a rollover is started"},
	{alarmRevokedKeyInUse, daemon.SeverityCritical, "routers may still sign with a revoked key; stop their signing"},
	{alarmOperatorNeeded, daemon.SeverityWarning, "external routers wait for an operator"},
	{alarmCommandFailed, daemon.SeverityWarning, "commands of external routers have failed"},
}

// updateRouterAlarms returns the next time, no later than limit, at which an urgent alarm is due.
func (m *member) updateRouterAlarms(now, limit time.Time) time.Time {
	subjects := map[string][]string{}
	for _, router := range m.listRouters() {
		addSubject := func(isRaised bool, code, detail string) {
			if isRaised {
				subjects[code] = append(subjects[code], router.name+detail)
			}
		}
		status := router.machine.GetStatus(now)
		addSubject(status.Overdue, alarmKeyOverdue, "")
		addSubject(!status.RevokedSigningSKI.IsZero(), alarmRevokedKeyInUse, " ("+status.RevokedSigningSKI.String()+")")
		addSubject(status.Quarantined, alarmRouterQuarantined, "")
		addSubject(router.lastError != "" && !status.External, alarmRouterUnreachable, "")
		duplicateAddress, isDuplicated := m.connections.FindDuplicate(router.name)
		addSubject(isDuplicated, alarmRouterConnectedTwice, " (from "+duplicateAddress+")")
		addSubject(router.lastError != "" && status.External, alarmCommandFailed, " ("+router.lastError+")")
		addSubject(router.machine.IsLosingKeys(now) && !status.ReplacementSuspended, alarmRouterLosingKeys, "")
		addSubject(status.ReplacementSuspended, alarmReplacementSuspended, "")
		if action := describeOperatorAction(router.settings, status); action != "" {
			addSubject(m.recovered, alarmOperatorNeeded, " ("+action+")")
		}
		if r := router.machine.FindHeldRollover(now); r != nil {
			addSubject(true, alarmGateHeld, fmt.Sprintf(" (%s: %s)", r.Phase, r.WaitReason))
		}
		requestedAt, isUnpublished := router.machine.FindUnpublishedRevocation(now)
		if dueAt := requestedAt.Add(revocationAlarmDelay); isUnpublished && now.Before(dueAt) {
			limit = clock.SelectEarlier(limit, dueAt)
		} else {
			addSubject(isUnpublished, alarmRevocationUnpublished, "")
		}
	}
	for _, alarm := range routerAlarms {
		m.Daemon.Alarms.Set(len(subjects[alarm.code]) > 0, alarm.code, alarm.severity, ca.FormatAlarmText(alarm.text, subjects[alarm.code]))
	}
	ca.SetErrorAlarm(m.Daemon.Alarms, alarmCommandMissing, daemon.SeverityWarning, ca.CheckCommands(m.loaded.Config))
	m.Daemon.Alarms.Set(now.Sub(m.lastOverride.Time) < day, alarmGateOverridden, daemon.SeverityCritical,
		fmt.Sprintf("a gate of router %s was opened in spite of holdouts, which the history names", m.lastOverride.Router))
	return limit
}

// describeOperatorAction returns the step that an external router needs and no configured command performs, or "".
func describeOperatorAction(settings ca.RouterConfig, status api.RolloverStatus) string {
	var cause string
	if status.Current != nil {
		cause = status.Current.WaitCause
	} else if status.External && status.ActiveSKI.IsZero() && !status.Quarantined {
		cause = api.WaitKeyRequest
	}
	switch {
	case cause == api.WaitKeyRequest && settings.RequestCommand == "":
		return rollover.DescribeEnrolment(status.Router)
	case cause == api.WaitConfirmation && settings.SwitchCommand == "":
		return status.Current.WaitReason
	}
	return ""
}

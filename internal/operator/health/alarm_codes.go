package health

const (
	// alarmUnreachable (critical) means that a daemon does not answer. Action: Start it, or repair the connection.
	alarmUnreachable = "unreachable"
	// alarmNotReady (critical) means that a daemon answers but is not ready. Action: See its other alarms.
	alarmNotReady = "not_ready"
	// alarmLedgerUnavailable (warning) means that no listed replica, or replica of a listed CA, serves the ledger. Action: Run `repo status`.
	alarmLedgerUnavailable = "ledger_unavailable"
	// alarmLedgerOrder (critical) means that a federation-wide emergency has keys left. Action: Run `rollover status --all`, and contact the
	// members that must act by hand.
	alarmLedgerOrder = "ledger_order"
	// alarmLedgerSignerNotStopped (warning) means that an emergency could not tell a router to stop signing, and it has had no key since.
	// While its CA answers, `revoked_key_in_use` replaces this alarm. Action: Stop its signing.
	alarmLedgerSignerNotStopped = "ledger_signer_not_stopped"
)

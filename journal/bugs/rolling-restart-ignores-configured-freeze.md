# Open bug 336: a rolling restart ignores a configured freeze

A model tester found it in the fix of bug 269.
After any earlier `schedule resume`, a new `freeze = true` needs a reload if a standby takes over; `freeze_differs` says so.

**Cause.** `isConfiguredFreezeOutdated` accepts only a reload as a new decision.

**Failed attempt.** The CA saved when it had first loaded each value, and a takeover applied the value if that followed the ledger's decision.
The script passed, but a load does not date an edit: in [bug 416](late-standby-start-lifts-later-freeze.md) a standby's start lifted a
later freeze. That raises no alarm and ends a freeze that was in effect, so the attempt was undone and this bug given up. A file's
modification time would not date one setting either: a copy or any other edit changes it.

The expected-failure test is [its script](../../knownissues/scripts/rolling-restart-ignores-configured-freeze).

**Later.** The [member's log](../member-log.md) has fixed what this entry leaves open.

# Bug 418: a restored standby repeated a lifted freeze

A model tester found it in an unreleased fix of bug 336. `ca restore` beside a kept data directory brought back `freeze = true`, and the
takeover stopped the schedule. A restored `external = true` takes effect too, which is [open bug 270](takeover-uses-former-router-address.md).

**Cause.** A setting that differed from the saved one counted as a new edit.

**Fix.** That fix is undone.

**Test.** `TestSuccessorKeepsAFreezeThatFollowsItsUnloadedEdit` covers the same cause with the opposite values.

**Cost.** [Bug 336](rolling-restart-ignores-configured-freeze.md) is open again.

**Later.** The [member's log](../member-log.md) has fixed what this entry leaves open.

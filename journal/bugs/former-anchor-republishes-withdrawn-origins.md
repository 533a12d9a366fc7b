# A former trust anchor published outdated copies of a member's ROAs

Bug 197, found by a model tester.

**How it showed.** A revoked member returned under the standby and withdrew its ROAs. After a new epoch and a takeover, the first
host published its copies again.

**Cause.** `retained-origins.json` counted as lost data whenever its epoch differed, unless a later revocation or end outdated it.

**Fix.** A later enrolment outdates a member's saved copies too. So does, for an expiring member, a later manifest.

**Options.** Discarding the file when the process becomes a standby would lose the copies if that host is the first to be active after a recovery.

**Test.** `TestSavedOriginsDoNotOutliveAReturnUnderAnotherHost`.

**Cost and limits.** The file has the optional field `manifest_numbers`. Copies that were saved as `member_without_roas` have no such
marker, because that member's manifests continue; see [bug 278](former-anchor-republishes-origins-without-roas.md).

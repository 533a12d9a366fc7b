# One member's writes kept returning replicas from restoring any entry

Bug 208. A model tester found it.

While one member appended ten entries a second, the federation's revocation of another member's key was not restored, and no alarm said so.

Cause: one command held the entries of all members, and conflicted with a write of any of them. It was built again without end, and each
build scanned the ledger once per decision.

Fix: each member's entries have their own commands, and a build scans the ledger once. After 16 conflicts the replica tries the federation's decisions about
that member alone, goes on to the next, raises `repo_restore_failed` and later retries. Dropping the precondition would have let two returning replicas append
one revocation twice, which releases apply differently.

Test: `TestConflictsOfOneMemberDelayNoRevocation`. Cost: at least one commit per member with lost entries.

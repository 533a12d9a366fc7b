# A standby hosting process kept lost commits to itself

Seed 44 of the profile `restores` found it. The only disk with a member's last `aspa set` was that of a hosting process which had been active, and which returned
from a recovery as the standby.

**Cause.** The standby runs no CA, so nothing opened the members' logs.

**Fix.** It pushes what the repository lacks of each stored log, 32 members at a time: when it becomes the standby, and when the hosting lease changes or the ledger's position falls.

**Test.** `former-hosting-process-holds-log.json` in `simulation/testdata`.

**Cost and limits.** One read of each stored log on those occasions, not measured with thousands of members. A running standby notices a rollback that changes
neither the lease nor the ledger only at the `repo recover` that must follow it. The standby still follows no member's log, and the model now says so.

# The count of members that were `done` with an order fell and rose again

At 2,500 networks, `rollover status --all` showed 177 members as `done` and then 7.

**Cause.** A member whose keys were revoked and whose purge was unfinished counted as `done` if its CA seemed to have stopped, so that `--wait` would end.
A CA seems so when it has had no ledger request open for 3 s, or when its replica does not answer the others within 2 s. Under load both happen to running CAs.
The high count was the wrong one: it included members whose routers had not confirmed the purge.

**Fix.** The state follows from the ledger alone. Such a member is `purging` with the cause `stopped_ca`, and `--wait` ends on the same condition as before.
Longer timeouts would only have made it rarer.

**Test.** `TestMemberStateInAnOrderDoesNotDependOnThePresenceOfItsCA` fails without the fix.
With 184 members and a replica that was stopped most of the time, the count went 39, 10, 100, 38 before the fix.

**Left.** `stopped_ca` itself could still name a running CA, which is [since fixed](paused-replica-hides-running-ca.md).
A CA that has worked on the order while cut off until after the deadline takes its member from `done` to `purging` once, when it records its emergencies. That was read from the code, not run.

# Given up: one dead replica and two restarts stop the repository

Bug 12. A model tester found it. With one replica dead, two that restart together stop all revocations although four run.

**Why it stays.** Call the dead replica D and the restarted ones A and B. In one history, nothing was written after the
other two last heard from them. In another, A, B and D were cut off together, elected a leader and acknowledged a revocation; then D died,
and A and B restarted from disk images of the time before. The four running replicas have the same memory and disks in both, so any rule that
resumes service in the first serves without the revocation in the second. The second history has three failed replicas, one more than
[P3](../docs/promises.md) covers, so waiting is a choice: an acknowledged revocation outranks waiting time. An
[earlier attempt](replica-recovery.md) with a majority lost writes in about 25 of 1,000 simulated schedules.

Only an operator knows which history it is, and says so with `repo recover --without` or by starting D with an empty directory.
Restarting replicas one at a time avoids the wait.

The expected-failure test is [its script](../knownissues/scripts/one-dead-replica-blocks-revocations).

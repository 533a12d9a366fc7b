# Given up: one dead replica and two restarts stop the repository

Bug 12. A model tester found it. With one replica dead, two that restart together stop all revocations although four run.

**Cause.** A restarted replica does not trust its disk. It needs a barrier from a quorum, or an answer from every replica.

**Attempt.** `planColdStart` was changed to go without one of five answers if two replicas are still serving and the four that answer have
their original disks. The bug's script then passed. But 2 of the first 2,000 simulated schedules confirmed a read without an acknowledged
write, and so did `TestTwoRestoredReplicasWaitForTheUnreachableHolderOfAWrite`. The change was undone, and that test stays. An
[earlier attempt](../replica-recovery.md) with any majority lost writes in about 25 of 1,000 schedules.

**Proof that no rule can work.** Call the silent replica D, the restarted ones A and B, and the others C and E.

1. A, B and D are cut off from C and E, and nothing is written. D dies. A and B restart, and reach C and E.
2. A, B and D are cut off from C and E, and acknowledge a revocation. D is cut off alone, with its disk intact. A and B restart from
   images of their machines from before the revocation, and reach C and E.

The four replicas that reach each other have the same memory, disks and messages in both histories, so a rule that serves in the first serves
without the revocation in the second. In the second only two replicas have failed, which [P3](../../docs/promises.md) covers. A counter outside
the data directory does not help, because the image restores it too.

Only an operator knows which history it is, and says so with `repo recover --without` or by starting D with an empty directory.
Restarting replicas one at a time avoids the wait.

The expected-failure test is [its script](../../knownissues/scripts/one-dead-replica-blocks-revocations).

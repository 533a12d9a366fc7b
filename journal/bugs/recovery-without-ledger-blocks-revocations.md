# A recovery from before the ledger blocked revocations

Bug 213. A model tester found it: after `repo recover --without` from a backup of v0.2.0, no CA published until the absent replica ran,
so a revoked key stayed published.

Cause: the ledger's start waited for every replica, and a CA that has read a ledger does not publish without one.

Fix: once a client reads with the epoch of an earlier copy, the start does not wait for the replicas named in `--without`. Never waiting for them
would end the choice to roll back when such a replica, still on v0.2.0, only restarts. A CA that worked provisionally again would
also do so after the answer of an outdated replica.

Test: `TestLedgerThatARecoveryLostStartsWithoutAbsentReplicas`. Cost: an absent replica that is then started with v0.2.0 exits until it is upgraded.

# A trust anchor with a hung disk kept its lease and published nothing

Bug 196, found by a model tester.

**How it showed.** With `fsync` delayed, a member's `ca rollover` stayed in `revoke`, and the manifest was not reissued.

**Cause.** The write to the members directory had no timeout, and held a mutex that the publisher's read-back needs. The successions,
the locator, the key history and the replica list had none either.

**Fix.** All go through `durable.TimeoutWriter`. A hung write keeps the directory's lock, so later ones fail at once.

**Options.** Giving up the lease helps only with a standby. The ledger has every decision, so the directory may lag.

**Test.** `TestBlockedChangeOfTheDirectoryTimesOutAndKeepsTheLock`. The other four writes have no test of their own.

**Cost.** The first hung write delays a publication by 5 s.

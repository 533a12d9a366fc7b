# Open bug: disk-rollback-restores-revoked-key

Bug 11. A model tester found it. It is open, and no fix has been tried.

All five disks are rolled back: a revoked key is `valid` again.

The expected-failure test is [its script](../knownissues/scripts/disk-rollback-restores-revoked-key).

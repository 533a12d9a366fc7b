# Open bug: slow-replica-holds-cache

Bug 17. A model tester found it. It is open, and no fix has been tried.

One slow replica holds a cache: a revoked key stays in use for five 10 s cycles.

Cause, as the tester read the code: internal/node/failover/failover.go:19, :162: each 64 KiB restarts the hedge timer, with no limit on the
whole read.

The expected-failure test is [its script](../knownissues/scripts/slow-replica-holds-cache).

# A hung disk stopped views after any TLS revocation

Bug 14, found by a model tester.

**How it showed.** With `fsync` blocked at a router or its only cache, one TLS revocation stopped all views. The router kept a
route under a revoked key, and `/v1/health` hung.

**Cause.** `ApplyTrustUpdate` flushed `tls-updates.pem` in the goroutine that takes views, under a lock that health also takes.
CAs and replicas called it in the same way.

**Fix.** An update is applied in memory, and a goroutine of the daemon stores it and retries after a failure. The periodic read of
the TLS files no longer holds the credentials' lock, and callers wait for it at most a second.

**Options.** A timeout around each write would still delay every view, and would let writes overtake each other.

**Test.** `TestTrustUpdateIsAppliedWithoutDiskAndStoredLater` and `TestTrustUpdateDoesNotWaitForSaveInProgress`. No test blocks
the read of the TLS files.

**Cost and limits.** A node that crashes before the write learns the revocation again from its next view. A stop waits up to 2 s
for the write.

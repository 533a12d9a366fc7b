# Revoking the replicas' credentials loses a recovered emergency

A model tester found it. The command had recorded an emergency for a cut-off CA, which then lost its disk. After new credentials for all replicas and `repo recover`,
the federation's caches could not return the emergency, and the key stayed active.

**Cause.** A cache returns an operator's commit only with a replica's [attestation](cache-pushes-unsigned-commit.md), and kept the first one for ever. So it did for a CA key rollover.

**Fix.** A complete archive index has new attestations of each rollover and of the first 256 operator's commits that no signed commit follows. A cache asks for one
after each change of its TLS trust, and hourly, which covers an expiry. It stores them, and substitutes them in a push. Accepting a revoked attester was rejected,
because a revoked replica and a cache could then decommission any router.

A cache's signed batches of revocation records had the same flaw, so it now fetches those of a revoked signer again, unless the revocation was scheduled.

**Test.** `TestFederationCacheReturnsAnOperatorCommitWhoseFirstAttestationIsInvalid`, `TestBatchOfARevokedSignerIsRenewedOnce`.

**Cost.** One complete index per federation cache and hour. The index and the cache's point files have a new optional field.

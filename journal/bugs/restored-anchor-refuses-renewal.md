# A restored trust anchor refused to renew a later member

Bug 113, found by a model tester.

**How it showed.** `federation renew` said that the request had other keys than the member enrolled with.

**Cause.** Only the enrolling host recorded the member's TLS key.

**Fix.** The active trust anchor shares those keys through its record in the repository, as for [bug
50](restored-anchor-certifies-revoked-keys.md).

**Options.** Accepting an unknown TLS key would let anyone combine a member's public RPKI request with a key of their own.

**Test.** `TestRestoredAnchorLearnsKeysOfLaterMember`.

**Cost and limits.** A directory learns the keys only while its trust anchor is active. Until then the refusal says so.

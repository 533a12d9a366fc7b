# The leader, CAs and caches kept using a revoked replica

Bug 47, found by a model tester.

**How it showed.** Three cycles after the revocation, the leader still sent log entries to the replica, and a CA and a cache sent
it requests.

**Cause.** That of [bug 46](revoked-router-receives-next-key.md).

**Fix.** The same change, since these clients are all `httpapi.Client`.

**Test.** The same three tests. The tester's script now counts no entry and no byte.

**Cost and limits.** A revoked replica may never learn that its revocation is committed, and then does not raise
`tls_credentials_revoked` itself.

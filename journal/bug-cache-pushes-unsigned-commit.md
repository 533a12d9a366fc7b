# A federation cache could decommission any router

Found by a model review of the authority logs, before their release.

**How it showed.** With a federation cache's TLS identity, a push of an invented operator's commit was appended to a member's log at any time.
Such a commit can decommission or quarantine a router. In v0.3.0 a cache could write nothing.

**Cause.** Operators' commits are unsigned, and a merge checked only the signed ones.

**Fix.** From a cache, an unsigned commit that no later signature covers merges only within seven days of a recovery.

**Options.** Refusing them all loses an emergency that was requested while the CA was down, which is what only a cache holds.
A replica's signature on each would close the seven days, but a recovery may have lost that replica's certificate.

**Test.** `TestFederationCachePushesAnUnsignedCommitOnlyAfterARecovery`.

**Cost.** A compromised cache keeps that ability for seven days after a recovery. After a rollback, such a commit waits for `repo recover`.

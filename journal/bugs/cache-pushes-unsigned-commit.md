# A federation cache could decommission any router

Found by model reviews of the authority logs.

**How it showed.** With a federation cache's TLS identity, a push of an invented operator's commit was appended to a member's log.
Such a commit can decommission or quarantine a router, or request an emergency. In v0.3.0 a cache could write nothing.

**Cause.** No authority signs an operator's commit or a CA key rollover's record, and a merge checked only signatures.

**First fix.** An operator's commit at the end of a cache's push merged only within seven days of a recovery. That left those days open, and two
ways at any time:

- A checkpoint may skip revisions, so an invented commit before a real checkpoint was neither at the end nor covered by its hash.
- A pushed rollover record was not verified. With the highest version it blocks every later `ca rollover`. By the code, it can also name the
  cache's own key as the predecessor of a certified one, whose self-signed certificate does not name its predecessor; that key may then sign commits.

**Fix.** A replica attests both with its TLS key: a commit when it writes it, and a record when it lists it for a cache. A cache returns them only
with that signature. The seven days are gone, and after a rollback such a commit no longer waits for `repo recover`.

**Options.** Refusing them all loses an emergency that was requested while the CA was down, which is what only a cache holds.
The operator's own signature does not cover the commit's position, so a cache could repeat an old decommissioning, and v0.3.0's commands sign nothing.
An attestation inside the hash would let a cache fork the log, because ECDSA signatures are malleable.

**Tests.** `internal/repo/cache_forgery_test.go`.

**Cost.** About 1 kB per operator's commit. If the attesting replica's certificate is revoked or has expired at the recovery, only a CA or a replica
can return that write.

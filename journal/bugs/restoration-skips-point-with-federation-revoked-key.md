# Returning replicas discarded a point with a revocation

Bug 201, a variant of bug 3. A model tester found it.

After `repo recover --without`, the trust anchor restored its revocation of a member's new standby key. The returning replicas then refused that member's
whole point, logged it and deleted their copy. Another key, whose revocation the point held, stayed in the views.

Cause: a point was restored under every rule for a new publication, and each refusal was final.

Fix: a restored point may hold a key that the federation has revoked, which caches drop anyway. Its dates, the ledger quota and a pending prefix
removal are not checked again. It may also hold a key that its member has revoked since, unless the ledger has that key's withdrawal. Without a
later point, that is the state from before the recovery, and a replica that has a later one restores it too. If the ledger has the withdrawal, a later
point existed: the replica keeps its copy and raises `repo_restore_failed` until that point is restored or the CA publishes. If every copy of the later
point is lost, either choice leaves a revoked key valid, and only the CA can sign a third. Bug 297 narrows this rule.

Test: `TestRestoredPointKeepsItsRevocations`. Cost: standard validators see the federation-revoked key again, as before the recovery. A ROA that a
restored point shares with a prefix under removal can become invalid until its CA runs.

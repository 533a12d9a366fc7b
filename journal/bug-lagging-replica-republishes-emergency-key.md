# A lagging replica could publish a revoked key again

Bug 297, found by a model tester in the code. It was shown in a unit test only. The second fix of bug 201 let a restored point publish a key
that the ledger had revoked in an emergency.

**Cause.** A missing withdrawal counted as proof that no later point existed. A recovered ledger admits no withdrawal of such a key unless
it has seen it published.

**Fix.** Such a key returns only if the returning replica's own ledger has its revocation, which is the state from before the recovery.
Otherwise the replica keeps its copy and raises `repo_restore_failed`.

**Test.** `TestRestoredPointKeepsItsRevocations` has its earlier refusal again.

**Cost.** The other revocations of a refused point wait for a later point or for the CA: only the CA can sign a point without both keys. A
replica that stopped between the ledger entry and its publication still restores the key.

**Open.** `lagging-replica-restores-revoked-key` shows that in a lab: a route under the key is `valid` although the ledger has its revocation.
A CA sends the entry and the publication together, so the script appends the entry in the stopped CA's name to fix their order.

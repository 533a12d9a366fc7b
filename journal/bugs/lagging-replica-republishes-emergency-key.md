# A lagging replica could publish a revoked key again

Bug 297, found by a model tester in the code. It was shown in a unit test only. The second fix of bug 201 let a restored point publish a key
that the ledger had revoked in an emergency.

**Cause.** A missing withdrawal counted as proof that no later point existed. A recovered ledger admits no withdrawal of such a key unless
it has seen it published.

**Fix.** Such a key returns only if the returning replica's own ledger has its revocation, which is the state from before the recovery.
Otherwise the replica keeps its copy and raises `repo_restore_failed`.

**Test.** `TestRestoredPointKeepsItsRevocations` has its earlier refusal again.

**Second fix.** A replica that stopped between the ledger entry and its publication still restored the key, and in a lab a route under it
was `valid`. Refusing that point too would lose its other revocations, and only the CA can sign a point without both keys. So caches now
drop [every published key that was revoked before the recovery](recovery-without-holders-restores-revoked-key.md), whichever point is
restored. A restored point and the revocation of such a key are one command, so no view lies between them.
`TestRestoredPointWithholdsAKeyThatItsReplicaHasRevoked` fails without that, and the lab's script passes.

**Cost.** Standard validators need the SLURM file for these keys.

**What remains.** Caches of v0.2.0 and 8d20c4c ignore that list, so the key is valid behind them until its CA publishes; see
the script `previous-release-cache-restores-revoked-key`, since deleted. A v0.2.0 cache follows only signed RPKI objects, which no replica can change.

**Proof that the repository cannot fix it.** Let an emergency replace key A by key B, and let B then be revoked. The running replicas hold two
signed points of that member: the recovered one with A, and the restored one with B. A v0.2.0 cache accepts a point only whole (`selectSet` in its
`internal/rpki/walk.go`). The repository has these choices:

| It serves | That cache has |
|---|---|
| The recovered point | The revoked key A |
| The restored point | The revoked key B |
| An incomplete point | Its last complete point, which is one of those two, or else nothing of the member |
| No point | At best nothing of the member. Its other routers' keys and its ROAs go too, so its prefixes inside another member's ROA are dropped, behind current caches as well. |

A point without both keys needs the member's CA, which is down. Upgrading the cache ends the bug.

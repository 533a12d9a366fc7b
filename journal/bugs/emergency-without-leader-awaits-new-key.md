# An emergency without a leader waited for its new key

While four replicas ran without a leader, an emergency with `--all-keys` stayed in `publish`, and the compromised key stayed valid. So did a second emergency that had no standby yet.

**Cause.** The switch needed an acknowledged certificate, and `publish` had a deadline only after the repository had refused the key.

**Fix.** After 0.1 cycle, and at least 5 s, an emergency switches to its unpublished key. A router already sends its routes unsigned while its view lacks the delivered key,
so they leave the old key during the drain. The revocation record, which needs no leader, follows 0.5 cycle later. The router signs again once its view has the key.
A repeated request keeps the deadline. The separate rule for a refused key is gone, and that case now drains too.

| Other option | Why not |
|---|---|
| Revoke at the deadline without a switch | The routes are invalid until the router has sent them unsigned. |
| Tell the router to stop signing, drain, then revoke | A successor of the CA takes a stopped, unrevoked key for a lost quarantine, and an operator would have to lift it. |

**Cost.** A repository that takes over a minute to publish now causes unsigned routes, which a peer with `require_bgpsec` drops, and that key has no stage gate.
Before, it delayed the revocation instead. An external router would sign with an unpublished key, so it gets none, and its old key is revoked at its deadline as before.

**Tests.** The [script](../../knownissues/scripts/emergency-without-leader-awaits-new-key), `TestEmergencyWithoutAPublishedKeyKeepsItsRoutesAndItsDeadlineWithoutALeader`, and
`TestEmergencyKeepsItsTotalLimitAndItsWholeDrainAfterAnyPublication`, which replaces a test that allowed a slow publication to extend the limit.

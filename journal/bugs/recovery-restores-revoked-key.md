# Returning replicas discarded an acknowledged revocation

Bug 3. A model tester showed it. Two replicas that `repo recover --without` had left out returned with the only copies of a revocation and
discarded them. With its CA down, the key was `valid` again.

## Cause

Logs were compared only in the first start of an epoch.

## Fix

Before a snapshot replaces a log that the new epoch may lack, the replica saves that log's state as `superseded-SHA256`. Once it serves, it
repeats the TLS revocations, key successions, CA key rollovers, publication points and ledger entries, and then deletes the file. A
publication point passes the usual validation, so a later manifest of its CA stays. A reversible ledger decision is omitted if a later one
exists.

Replaying the old log entries cannot work, because each names the version that it was validated against. Refusing to join would leave the
key valid on the other three replicas.

The key is still valid while every disk with the revocation and its CA are down: no running node has the write. Leases, router lists and
records are not restored; their CA writes them again. If a standby CA without the revocation has published meanwhile, only the ledger entry
is restored, and that CA has to act on it. Both cases are open as [bug 283](recovery-without-holders-restores-revoked-key.md).

## Tests

`TestReturningReplicasRestoreWritesThatRecoveryLeftOut` failed before the fix. `TestReturningReplicaRestoresNoReplacedDecision` covers the
order of decisions. `TestReturningReplicaRestoresReplacementTLSRevocationAndRollover` covers TLS revocations and CA key rollovers.
The script `recovery-restores-revoked-key` passes.

## Cost

A returning replica writes one more file of the size of a snapshot. As with `repo recover`, a write whose outcome was unknown can take
effect.

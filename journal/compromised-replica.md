# Revocations by one compromised replica

Not built. This is a design from reading the code; nothing was measured.

## Problem

A cache takes a [revocation record](revocation-records.md) only with two replicas' signatures. But every replica derives records from the ledger, and Raft applies whatever a leader appends.
A compromised replica wins an election and appends one `key_revoked`. The others then sign its record, and no node ever accepts that key again.

## Design

A replica signs a record only if it has verified a proof that no replica can make.

| Source of the revocation | Proof | Exists |
|---|---|---|
| `key revoke`, or a CA's emergency | The signed request | Yes, and each replica verifies it |
| A CA's commit | Its signature by the member's certified key | The signature does, but only the leader verifies it |
| A certificate that leaves its publication point | The CA's CRL | The same |
| The federation's revocation, the end of an enrolment | The trust anchor's commit | The same |
| An order's deadline | The trust anchor's order, and the follower's own clock | The order does |
| A change of cause from `scheduled` to `emergency` | An operator's emergency or quarantine | **No.** A replica writes that commit for the operator, who signs nothing. |

Followers would verify beside the state machine, and keep the set of ledger positions that they vouch for. The CA must also stop obeying a revocation that only the ledger has,
since it would otherwise sign the forgery itself.

## Obstacles

1. **A snapshot has no proofs.** A replica that is replaced, or has fallen behind, takes the ledger from the leader, and logs keep only the commits since two checkpoints. It could vouch for no earlier record,
   so a new cache would lack revocations, which breaks P4. The alternative is a proof for every record of 90 days, in the snapshot, with the certificates of keys that have since been replaced.
2. **Earlier releases sign nothing.** CAs of v0.3.0 append plain entries, and stored ledgers are full of them. A forged entry can claim that origin for as long as the upgrade from that release is supported.
3. **Records are not the only way.** The same leader can append a publication without the certificate, or one that replays an earlier manifest, or fence the CA's lease. The key then leaves every new view,
   and its CA replaces it. So the gain is that a key could return after the replica's replacement; the outage and the rollover remain.

Closing the third needs every follower to validate each command, and clients that hear a majority: a Byzantine consensus protocol, with four replicas for one fault and seven for the two crashes of P3.
The remedy stays the one in the [threat model](../docs/promises.md#threat-model).

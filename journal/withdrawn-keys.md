# What a view says about keys that it lacks

## Problem

A router treated every missing key alike after two cycles. Behind a standard cache, a session flap then made a revoked key
look new, and the fallback took a cut-off neighbour's routes unsigned: 100 of 100 in the lab test, on 837ecc6. Views also
could not tell a scheduled revocation from an emergency, nor carry the federation's own.

## Decisions

- **The view remembers withdrawals for 90 days,** the lifetime of a router certificate. Two cycles had been enough only
  behind a Pathseal cache, whose next read disproves a key at once.
- **A restart is a session flap too,** so a router with a standard cache saves them, with the SKIs of its view. The file holds no
  key material and can only make routes unusable, so "views are not persisted" still holds. Other routers skip the write.
- **All keys of a network vanishing behind a standard cache** is a quarantine or an expired manifest. Calling it a revocation
  would drop the routes when the keys return before the cache has them; calling it temporary breaks P4. Such routes stay pending and
  are not requested unsigned.
- **Not solved:** a key that the router never held. Only the peer knows how old its own view is, and the request does not carry the asker's.
- **Retired keys are PDUs inside the RTR response,** under a new ALPN name, so a removal and its mark are one End of Data. At equal
  positions a router prefers a cache that sends them, because a 0.2.0 cache also still serves keys that the federation revoked.
- **SLURM has two paths.** RFC 8416 wants unpadded URL-safe Base64. StayRTR 0.5.1 logs "illegal base64 data", ignores the whole file and
  goes on serving the key; with padded standard Base64 it drops the key.

## The rules in full (moved from the manual)

A route under a key with a revocation record is `invalid` at once, whenever it arrives, unless the key is only
retired. A key that leaves a Pathseal cache's view without a record, as at its expiry, can return, so a new route under it is `pending`.

A standard cache has no records, so the router takes its withdrawals for revocations. It remembers them for 90 days, up to 65,536 keys.

| How the key left | It returns with |
|---|---|
| Withdrawn by a standard cache that keeps other keys of the network | Only a later, undegraded read by a Pathseal cache in the same epoch |
| Missing when a standard cache's new RTR session began | The same, or that cache's announcement in that session or in the course of a later one |
| A standard cache withdrew the network's last key, as after a quarantine or an expired manifest | A later attested read, a standard cache that withdrew it too, or one whose keys change over two cycles later. Its routes are `pending` meanwhile. |
| Missing after a change to a standard cache | Any view. Its routes are `pending` meanwhile. |

The records, these withdrawals and the SKIs of the view are appended to `revocations.log` in the data directory. If a faulty standard cache has withdrawn
valid keys that do not return, stop the router, delete that file and start it. The revocations in an earlier release's `withdrawn-keys.json` become records.

A standard cache needs two cycles to show that an unknown key is not merely new. Routes under such a key are `pending` until then.

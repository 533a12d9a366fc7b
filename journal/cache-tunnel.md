# Cache tunnel

## Problem

A Pathseal router with only standard caches had no path to the repository, although its CA reached it. It lost the routes of a slow peer in a scheduled rollover
([bug 73](bugs/standard-cache-router-loses-late-resigns.md)), and could not tell a key that returns from a cache's rollback ([bug 319](bugs/reannounced-key-stays-withdrawn.md)).

## Choice

The router's status asks for a tunnel. Its CA dials a cache, and copies the bytes of the router's own extended RTR session in both directions. Probes, reports and attested
reads need no new format. The options were weighed on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who dials the cache | The CA | The router would connect to an address that its configuration does not name, and a firewall may be why it has no Pathseal cache. The relay needs a Pathseal peer, which the router of bug 73 lacks. |
| What ends the session | A cache of the federation | A cache inside the CA needs no further connection, but mirrors the repository in each CA, and needs a cache's credentials. |
| Where the address comes from | Each cache's heartbeat to the leader, and the CA's `[[cache]]` | The federation's log has the caches' names but no addresses. `[[cache]]` alone is not a default. A member's cache is not listed, since a hosted member could then make the hosting process dial any address. |
| How the bytes travel | A long-poll and a POST on the router's API | An upgrade would need a second form for routers that dial their CA, whose responses are buffered. |
| What the session may do | Take reports, send probes, and confirm a key | As the view it would replace the ROAs and filters of the validator that the operator chose, and a cache that no configuration names could add keys. Its revocation records could remove keys, with no setting to remove that cache. |
| Which gates wait for the router | Only drains, beside the fixed waits | Its view has no position. One derived from a comparison of keys would let a validator's filter hold a stage gate for good. |

A key returns only if the standard cache lists it, and a read that began after that cache's last change has it too, in the epoch of the withdrawal.
So neither cache alone can restore a key. A report says that its view is standard, so the gates are also right for a router that lacks `standard_rtr`.

## Cost

For each such router, its CA holds a connection to a cache and up to two more to the router, and the router holds that cache's keys beside its own view.
A federation without such a router pays one address in each heartbeat.

An emergency's drain now waits for such a router as for any other. The fixed waits of scheduled rollovers remain.

## Model review

A drain held by the tunnel lost no route with hosted CAs, through a takeover, through TLS renewals of a router that dials its CA, or after a live upgrade from 0.3.0. Two faults were fixed.

- **The CA carried the router's bytes to any address that a federation cache named.** A faulty cache and a router could thus reach any service near the CA, and a wrong address raised no alarm.
  The CA now completes a TLS handshake with a cache there first. Any other address gets only a ClientHello.
- **A new leader did not know of the tunnel.** When the leader, the tunnel's cache and the CA failed together, a drain past its fixed wait ended within a second and cost 100 of 100 routes.
  A new leader now extends the fixed wait to two cycles after its start. That ends early once every router with `standard_rtr` has reported, if the federation has no external router.

A router whose certificate expires loses the tunnel. It renews only if it dials its CA, because the tunnel carries no renewal.

## What remains

Without a tunnel for two cycles a drain skips the router, as it does any silent one. That covers a CA that is down or reaches no cache; the latter raises `cache_tunnel_failed`.
A cache that listens on a wildcard address names its address towards the repository, which is wrong behind NAT. The CA's `[[cache]]` then supplies the right one.

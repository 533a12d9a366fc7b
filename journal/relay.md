# Relay

## Problem

In v0.3.0 routes reached routers that keys could not. A router without caches went stale, took routes unsigned, held gates, kept newly
authorized prefixes from its neighbours (`stale-roas-drop-authorized-route`), and after a restart gave them 20 of 20 revoked routes again
(`restart-without-caches-restores-revoked-routes`). Its BGP sessions worked throughout.

## Choice

The router's ordinary mutual-TLS RTR session runs inside BGP extension messages. Nothing in the view, the reports or the caches changed, and a neighbour sees only
TLS records. [The manual](../docs/router.md#relay) has the rules. The options below were weighed on paper, except where a number is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a relayed session meets the selector | A second session of the same cache, feeding the same source. Each starts from the other's serial. | One client that switches transports must abort a direct session on a guess, and a starved router would never finish a transfer. A separate source would count as a removed cache when it closes. |
| When to relay | Only while no direct session keeps the view current | Relaying every failed cache: when a federation cache restarts, the routers that reconnect first would relay it for all the others. |
| How a silent loss is noticed | A peer's announcement triggers a Serial Query, and 250 ms without an answer mark the cache overdue. | A refresh is a repository read, limited to one per second, so it cannot tell a slow cache from a dead path. A query per second is 6,000 at each federation cache. |
| The announced position | An unsigned hint | The design had it signed. That is over a kilobyte per peer and change, and a lie only causes queries and refreshes, as a route under an unknown key does. |
| Which cache is "the configured one" | `identity`, or else the one that last answered at the address | A required setting would have left every upgraded router without a relay. |
| A liar behind an honest relay | Each router takes the peer whose last stream ended longest ago, a rotor walk. | With shortest paths alone, the honest relay sends every retry to the liar. A failure flag in Close needs the relay to trust the client, and gains little. |
| A flood of streams | Excess streams wait, and one peer gets half of the next link's. | Refusing by rate lets one client of a relay use up the relay's own budget. |
| A start without caches | The relay peer holds its routes until a ROUTE-REFRESH, and other peers wait for the answer to their OPEN. | Taking routes before the view would select unsigned ones while signed ones are pending. A session with a standard peer that must restart before End-of-RIB loses the routes which that peer retains. |
| A protocol violation | Ends the relay of that session | A Cease would cost routes. |

In a seeded test of 200 fabrics with nine routers and two liars, every router reaches the cache within 30 attempts, and all paths to a dead cache
are gone within nine rounds of announcements.

## Measurements

`go test ./scenarios -run XXX -bench RelayedRevocation -benchtime 4x`: a chain of three routers without caches, 950,000 prefixes, the default cycle,
and a revocation while the whole table is being re-signed. The figure is each router's delay after its neighbour, 12 samples a cell, on eight cores of a machine with a load average above 200.

| Median / maximum, ms | Packed | BGPsec |
|---|---|---|
| Already relayed, two runs | 1 / 17, 10 / 34 | 10 / 54, 8 / 22 |
| The connections go silent just before, first version | 257 / 1,417 | 283 / 1,472 |
| The same, final | 307 / 631 | 266 / 670 |

The first version missed the target of a second. Neighbours that lose their caches together still announce direct paths, and a stream along one waited for the
client's timeout. Now a relay closes the streams that a cache has not answered as soon as that cache is overdue.

The [limits for a federation-wide emergency](federation-emergency-speed.md) made the router miss that target again. Five silent outages in a row, after up to twelve rollovers each,
on real processes with 500 prefixes, gave these largest delays: 5.5 s with both the limits on pings and the longer timeout after a slow answer, 4.1 s with only that timeout, 1.4 s with only the limits, and 0.6 s with neither.
A healed outage ends with a slow answer. Now a peer's list of missing keys that names a key of the view, or a peer's dial, causes a ping outside the limits and with the shortest timeout:
four in a row, then one a minute. Without the dial the delay was 1.3 s, and with it 0.6 s, both on virtual time. On real processes the first four outages then took up to 0.62 s, and the fifth within 70 s, with those pings used up, 4.9 s.
Their cost in a federation-wide emergency was not measured.

## The first run of `bench failures`

Seed 11, 240 routers, packed, default timers, on the same eight busy cores. One run.

| Rollovers | Count | Median | p99 |
|---|---|---|---|
| Scheduled | 154 | 2.1 s | 87 s |
| Emergency | 46 | 1.5 s | 53 s |

The times meet the targets of 3 s and 210 s, but **the audit failed**, with 52 violations of P2. The 20 that it lists are at one router and one instant: its return from a pause of 127 s.
The drains had gone on once its sessions had ended, and it relabelled the routes that it still held as `retired`. The audit (`getSkipAge`) allowed that only after two cycles,
as the gates of v0.3.0 did. The audit now follows the gate for that label alone (`hadLeftIsland`): a loss, a downgrade or a change of the best route remains a violation. A two-router lab with a hold time of 3 s did not reproduce it in six runs.

## Not measured

The delay of ordinary updates during a relayed full transfer. It is bounded only by the 16 KiB writes and the socket's 64 KiB of unsent data.
A full transfer moves at most 256 KiB per round trip, so a million ROA payloads need about 3 s at 40 ms.

## The rules in full (moved from the manual)

A cache is *overdue* once it has failed, or has owed an answer, for 250 ms and three round trips. A router queries its caches every minute,
and at once when a peer announces a position or probes that it has not received, or a route has an unknown key.
Under sustained load it [queries less often and waits longer](federation-emergency-speed.md#changes-and-their-own-gains).

The router opens a relayed session to each overdue cache while no direct session keeps its view current. A direct session does not if it is overdue or has no
data, if its data is 12.5 minutes old, or if it is behind the view, or 13 s behind a peer. The router closes its relayed sessions when a direct one has caught up.
Both kinds continue from each other's data, without a full transfer.

A router that is behind a peer asks its caches to read the repository: after 10 s, or 250 ms if it is relayed.
All times are for the default cycle.

A router that starts without caches starts BGP with its relay peers first. They hold their routes back until it has its first view.
Other peers get no answer to their OPEN until then. If `view_wait` ends without a view, all sessions start again without BGPsec, and peers go on retaining the router's routes.

| Failure | What happens | Recovery |
|---|---|---|
| A relay dies | The router and each relay on the way take their next path at once. | None |
| A relay stalls, alters bytes or claims a path that it lacks | The attempt fails, at the latest after 1 s of silence, and the next takes another path. That timeout doubles with each failure, up to 30 s. Of several relayed sessions one always waits 30 s, so slow relays do not end them all. | None |
| A peer claims a false position | The router queries its caches. It adopts only what a cache has attested. | None |
| A peer breaks the protocol | The session relays no more, and keeps its routes. The log says why. | Reset the session. |

## What remains of the faults that the relay was built for

Known issues 36, 39, 76, 200, 220, 247, 259, 355 and 404 have regression scripts, which pass in both formats. The routes of 425 no longer exist. Four issues are open,
and each needs a router that has no Pathseal cache, directly or through a peer. Each has a part that no implementation can avoid, with a proof in its entry, and a part that one could.

| Issue | Unavoidable | Avoidable, and why it is not built |
|---|---|---|
| [42](bugs/cut-off-peer-supplies-revoked-route-unsigned.md) | The legacy hop removes every attribute that it does not need. The reachable router then gets the same UPDATEs with and without the revocation. | The hop passes on a transitive attribute, or large communities, which need no type code. The cut-off router could name its routes' keys there. Every cache outage would then announce its signed table again, out of the federation too. Always naming them would do that in each rollover. Communities also take part in other networks' policies. |
| [72](bugs/skipped-router-drops-routes-on-return.md) | The router returns two cycles or more after the revocation, or 1.55 cycles with a legacy router downstream: P4 forbids using the routes, and P2 dropping them. | It returns after 1.5 to 2 cycles, its peer re-signs before the second cycle ends, and no legacy router is downstream. That needs a second period with its own rank and export rule. |
| [73](bugs/standard-cache-router-loses-late-resigns.md) | The router is another vendor's, or its CA cannot reach it. Nothing then tells the federation whether the re-signs have arrived. | It is a Pathseal router that its CA reaches, which could carry its probes and reports. That is a second reporting path, with its own islands' assignments, for what one `[[cache]]` table gives. |
| [319](bugs/reannounced-key-stays-withdrawn.md) | Standard caches are the router's only source of keys. A returning key and a rolled-back cache send the same PDUs. | The same router as for 73: its CA could confirm the key. That makes the CA a second kind of cache. |

So these four do not have a proof for every case. None of the avoidable parts seemed to have a fix that is both small and safe.
Those of 73 and 319 were later fixed by the [cache tunnel](cache-tunnel.md), and that of 42 by [key communities](key-communities.md).

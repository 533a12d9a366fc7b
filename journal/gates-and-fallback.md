# Gates where the fallback cannot help

## Problem

v0.2.0 bounded every gate and relied on the unsigned fallback for the routers that it left behind. Four reproductions
showed where that was false, each with the result `complete` or no alarm:

- A healthy router with `require_bgpsec` lost every route when its upstream was cut off during two rollovers.
- A drain that had skipped routers, or ended because a peer went unsigned, was reported as a re-sign.
- An emergency revoked as `stalled` while a router sent re-signs at full speed to a peer that does not report, and
  during a partition shorter than the hold time.
- An external router without an RTR session went unnoticed.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which routers hold the stage gate? | Any unprotected router makes the gate wait for every router that lacks the key. | Only those on the key's paths: reports have no topology, and the routes of a cut-off router are unknown. |
| How is that encoded? | Evidence counts the *protected* routers. A v0.2.0 router, cache or leader yields zero, which is the unsafe value. | A count of unprotected routers: an old leader would assert that there is none. |
| Does a dead router block every rollover after an election, when its details are lost? | No: the key stores that every router has confirmed it, and a standby older than 144 cycles needs no evidence. | Details in the Raft log: reports stay out of it. |
| May a stalled drain end in the fallback? | Only while every router accepts unsigned routes; the leader says so with the probes. | Always: the router that asks cannot see a strict router behind it. |
| What is progress of output? | Prefixes sent from a backlog that a session had at the previous sample, on sessions that were sent a probed key. | All sent prefixes: churn to a healthy peer hides a stalled one. A falling queue length: a table transfer makes it rise. |
| Whose hold time? | The longest of the holdouts' sessions; `silence_timeout` if unknown. | Always `silence_timeout`: 210 s instead of 90 s by default. |
| How does a dry run count? | A probe that routers answer from the key index, in a list that old caches and routers never see. | A drain probe: it postpones re-signs, and two dry runs a cycle apart would start the `drain_stalled` fallback. Calling each router: operators reach only their own. |
| When is a strict router a risk? | Only if something could make routes unsigned. | Always: one such router would fail every dry run in the federation. |
| How is an external router's session found? | Caches list the source addresses of standard sessions; the CA lists its external routers with each gate query. | An address in the replicated router list: a format change for soft state. |

The details travel as JSON in their own RTR PDU, only when they change, so a later field needs no new protocol version.

## What the simulation found

It gained two invariants: with an unprotected router, no scheduled switch happens before every view has the key,
whatever the faults; and `complete` implies that no route depends on the key. The second failed at seed 2, on code
from v0.2.0: a rollover with several retiring keys took its result from the first key, and kept it when an emergency
revoked another with routes under it. After the fix, 8,000 schedules checked 6,330 such switches and 24,344 complete drains.

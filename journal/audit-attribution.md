# Tracing each exemption to an input

## Problem

The audit of v0.1.0 exempted a change that arrived in an UPDATE if any root cause had occurred anywhere
within the settle time. A session event or reload exempted every prefix at every router, and a cut-off
router exempted lost routes. It passed a build that dropped every re-signed route for 0.5 s. Its causes
came from the routers' own logs, so a power loss left 70,072 transitions without one.

## Options

| Option | Verdict |
|---|---|
| One window per prefix, opened by any root cause on that prefix | Not built. A restarted stub learns every prefix again, so it would still exempt everything. |
| Exempt (router, origin) where a valley-free path crosses the fault | Not built. A transit fault covers nearly all pairs, whether or not their routes changed. |
| Exchange the time of each change per (router, prefix) | Not built. `norrland` has 1.6 billion pairs. |
| Match each received change with a best-route change at its sender, per class of prefixes | Chosen. |

Prefixes of one origin are routed alike, so they form a class; a prefix that an input names is a class of
its own. The first pass reduces each log to bursts of (class, cause, period, count). The coordinator keeps
the bursts that lead back to an input, so routers cannot exempt each other in a cycle. The second pass lets
each counted change exempt one UPDATE at each peer. The count, not the settle time, ends most exemptions.

Commands are recorded by the lab's HTTP transport, which covers scenarios, benchmarks and `--lab` at once.
The line is written before the request and synced in the background. A sync in front was rejected, because
`bench storm` would then measure the disk as update latency.

After a power loss, the lost routers get synthetic bursts from their last surviving record to the fault.
These have a cause only where a request or a surviving neighbour's change gives one.

**Blind spots.** Within a class, a change of one prefix can exempt that of another. A change that policy
did not export leaves its exemption unused for the settle time. Transitions in an erased log are not judged.
An emergency that a command with `--server` started is known only from the CA's event log. The audit does not
know manifest lifetimes, so it reports an expiry as a lost publication.

## Cost

134 routers and 100,000 prefixes on eight loopback hosts of one shared 32-core AMD EPYC, with 50 rollovers
and churn. One host was killed and its logs were cut back by about two seconds, and two were partitioned. Single runs.

| Measure | Result |
|---|---|
| Transitions | 74.9 million, 96.8% of them exempted, all by the two faults or churn |
| CPU time | 7.6 s first pass, 0.4 s tracing, 10.6 s second pass: 0.24 µs per transition |
| Bursts sent to the coordinator | 5.0 MB |
| Whole audit | 6.2 s on 8 cores |

`norrland` at full size on 16 hosts, with the same faults, has 10.6 billion transitions. Its audit took 92 s.

The exempted share stays high in such a run, because the faults do change that many routes.

## Can it fail?

`make mutants` has 16 cases. Violations of the expected promise, in one run each:

| Bug | Violations |
|---|---|
| Re-signed routes dropped for 0.5 s: beside a restarting stub; in `path-rollovers.json` | P2: 208; 1,024 |
| Middle hops not verified; only the last hop verified | P1: 2; 12 |
| Done without revoking; an emergency of eight cycles | P4: 1; 2 |
| Status never stale; views fresh for three cycles | P4: 6; 1 |
| No fallback: changed prefix; all keys replaced; restart with an old view | P2: 16; 7; 7 |
| `revoked` before the acknowledgement; unconfirmed reads | P3: 1; 39 |
| No drain gate | P2: 49 |
| No revalidation when a key leaves | P4: 1 |
| Unsigned iBGP routes valid | P5: 21 |

Nodes of v0.1.0 fail the three fallback scenarios with 18, 7 and 7 violations of P2. Before the CA was fixed,
two shipped scenarios failed on keys listed as revoked too early, and soaks on emergencies that took two cycles.

## A fault that it found

With a third of the signing routers of a 134-router lab cut from their caches, and 16 keys rolled twice,
351 routes were lost for 14 ms on average. Two border routers of a network were downgraded within one iBGP
delay. Each selected the other's still signed route and withdrew its own from the third router.
Routers now advertise their best external route meanwhile, and the same run lost none, with a full mesh and
with reflectors. That route's later UPDATEs have no best-route change of their own, so changes of an unsigned
iBGP route from a signing router are matched by class and time, but not counted.

## What went wrong

- v0.1.0 first passed the restart with an old view. The crash overlapped the start of an 11.8 s wait for a key,
  and exempted all of it. The wait now counts from the end of the fault.
- The build without revalidation first passed, correctly: the paused origin's routes timed out within two
  cycles. Its scenario now replays a route that nothing replaces.
- A reload first exempted every UPDATE on that router's sessions, and took 207,416 transitions of churn in
  `bench storm`. It now exempts one change per prefix, and only where nothing else does.
- A recovering CA's rollover that retires only exposed keys was reported for leaving the active key.
- The first run of `norrland` failed with 51,954 violations of P2. The rehearsal had cut logs back by seconds,
  but the real power loss erased 29 logs whole, and the audit looked for an erased period only after a log's record
  of convergence. It now takes that time from the fault log. The same records then passed with no violation or
  warning: 98.5% exempted, and at most 11,011 router-seconds of logs erased.
- Six soak labs on one machine all reported late emergencies within the same 40 s, shortly after its load average
  had passed 300. The allowance was left as it is.
  With the same seeds and less load, all six passed (900 rollovers, 300 faults).
- The audit passed a build that reflected a legacy client's own prefix as valid. Neighbours' tables are compared only
  on configured prefixes, and such a route has no hop to check. A valid route now needs a signing origin.

## Late UPDATEs on starved machines

With 240 routers on two cores, UPDATEs took over 20 s to the next router, where the settle time is 15 s, and `bench failures` failed with thousands of violations of P2.

| Option | Verdict |
|---|---|
| A longer settle time, or one that routers extend by logging their backlog | Rejected. Any change in the class would exempt any UPDATE for longer, and the delay in a lab's proxies is in no router's log. |
| Log a sequence number with each UPDATE at both ends | Not built. It is exact, but costs the router's hot path, and v0.3.0 has none. |
| Match by prefix, path and order, from the existing records | Chosen. |

If the evaluation by class leaves violations of P2, the audit repeats it with each prefix as a class and each best-route change as a burst with its path's fingerprint.
An UPDATE then matches the peer's first unused change that requires it: an announcement has that path, and a withdrawal removes another. The change must have a root cause, and must have been the peer's
best route when the UPDATE can have been sent. That time follows the causes of the session's earlier UPDATEs, and is at most a hold time and the settle time ago. A match voids the earlier changes of that prefix.
A healthy run costs nothing more. The second evaluation took 8 s for 20 million transitions, and is skipped above 50 million, since it keeps every change in memory.

**What it no longer reports.** An UPDATE that is only late, which P2 does not forbid. It has new blind spots. A change that its successor cancelled before it was sent can exempt
one UPDATE with its path, for a hold time, if the session has carried nothing newer.
A model review found two more by reading, both on iBGP and without a time limit. A reflector's selection of an internal route that sent no UPDATE can exempt one withdrawal, since the rule
does not know that route's source. A selection of a signed internal route exempts every change of the best external route until its withdrawal.

Each run has 240 routers, 200 rollovers, default timers and 60 plain BGP observers. The first three were used to develop the rule, and the last two ran side by side on three cores after that.

| Seed, format | Cores | Scheduled median, p99 (s) | Violations by class | By path | Routes that a key made unusable |
|---|---|---|---|---|---|
| 70917, packed | 2 | 43, 215 | 12,153 | 0 | Those of [one emergency](bugs/emergency-abandons-slow-signer.md), before its fix |
| 70918, BGPsec | 2 | 45, 162 | 4,053 | 0 | The same |
| 81001, BGPsec | 2 | 25, 179 | 8,382 | 13, then 0 | 0 |
| 81002, packed | 2 | 12, 124 | 0 | not needed | 0 |
| 92001, BGPsec | 1.5 | 21, 190 | 645,931 | 0 | 0 |
| 92002, packed | 1.5 | 38, 223 | 46,276 | 0 | 0 |

The first two were deleted before the last change of the rule. The wrong guesses all concerned the best external route: its announcement, its later changes and its withdrawal follow from one selection.
Another was that a session's order is that of the causes. The sender encodes in parallel, so the order gets the settle time as tolerance.

The observers' records were classified from the wire and the lab's inputs alone. In the last four runs, all but 120 of 593,000 withdrawals concerned a churned prefix, or a path through a network with a fault in the last minute.
The one of those 120 that was traced lasted under a millisecond: when a partition ended, an iBGP peer's withdrawal of an unsigned route preceded the better route.

With the second evaluation, `make mutants` still fails each of its 40 labs with a bug, and passes the 28 without. The 12 that violate P2 all go through it, and keep 7 to 2,590 violations.

**The limit.** On one core, routers got no processor time for 90 s, so 174 ends of sessions were logged for expired hold timers, and their routes were lost. BGP cannot tell that from a failure, and the audit reports it.
That run also lost a replica, because the lab's request to start it timed out. A crash now explains the next start of its router however late that is; 21 starts there came after the settle time.

**Removed.** Commit f579b198 has the second evaluation, and the commit that adds this paragraph removes it, with the rule for late starts. With three blind spots it is not as strict as the audit
without it, and the audit must gain no exemption. Its result stands as a diagnosis: the violations of those starved runs were late UPDATEs, and no lost routes. Such a lab fails the audit again.
An exact rule needs the sequence numbers of the second option.

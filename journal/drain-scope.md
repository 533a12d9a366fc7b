# Which routers a drain waits for

## Problem

A drain ended when one wave had an answer of zero from every router of the island, and the next one a quiescent answer from all of them. In an island of 3,134 routers
with 1% failed, about 20 are hung or partitioned and not yet noticed at any time, and a restarted router asks for another wave. So no drain finished until the failures did:
a median of 229 s, where the benchmark's failures ended at 270 s ([continental](continental.md)).

## The argument

Let router i have no route under the key at time b(i), and let all that it has ever sent under the key be consumed by a(i), with nothing sent between a(i) and b(i).
If a(j) ≤ b(i) for every session from j to i, nothing under the key is left: the first router to get it after its b would have got it from a router that sent it before
its a, or after its own b. The old rule made that true with one moment for the whole island. It only has to hold per session.

So the leader keeps two small sets per key, and derives them again when the CA starts the next wave:

| Set | Holds | A router leaves it |
|---|---|---|
| Awaited | Routers that have the key or have not answered, and the peers of awaited routers that may have sent it | By an answer of zero |
| Unverified | Routers whose "quiescent" proves nothing, because the leader lacked their previous answer when this wave started | By an answer while it is awaited |

The drain ends when the next awaited set would be empty. Without failures that is the second wave, as before. A held drain gets further waves after 2 s and then at intervals of half its age,
about ten in two minutes, which release the routers that have answered. No timeout decides that a router is clean.

A hung neighbour used to block the answer of a healthy router in every wave, which would make all that router's peers awaited. Now a sender waits for the consumption of its re-signs once,
and again only after it has sent the key again. From the second wave on it answers meanwhile with one route, as quiescent: it stays awaited, and its other peers do not.
Senders confirm their output within 5 s, so that a later failure finds nothing unconfirmed.

The first version did not wait for the re-signs at all on a relay session, since that peer counts what it holds. A model reviewer found three peers that do not: one that is not enrolled, one that is enrolled with
`standard_rtr`, and one whose filter rejects the routes until a reload. With the session blocked for 5 s, an emergency ended as `complete` in under 0.1 s, and each lost 20 of 20 routes
(`knownissues/scripts/drain-ends-before-resigns-arrive`). Counting filtered routes at the receiver was rejected: a filter would no longer stop a faulty peer from holding a drain.

## Options

| Option | Why not |
|---|---|
| Skip a router that has not answered for some seconds, and have it consume its input when it resumes | A slow router looks the same. In a federation-wide emergency waves took 10 to 25 s, and a chain of two busy routers needs a transitive barrier. It also gains little at scale: the routes that peers hold from the hung router keep the drain open as long. |
| The same, but only after an earlier answer of zero | A router can take a route after that answer while its reports are delayed. The timeout would have to exceed the worst load, and add itself to every wave. |
| Count messages per session (channel counting), one wave | A counter per session and key in every report. Per session only, some pair of reports always disagrees while thousands of keys roll. |
| Hold back advertisements under a probed key, which makes "clean" stable | A new session or a failover would wait for the drain, and lose routes meanwhile. |
| End retention early for routes under the key | It drops valid routes, and a single-homed customer has no other. |
| Let a router keep the revoked key in its view while it retains routes | That is `retired` without the label. |

Scheduled drains [can skip a router that answers nobody](failed-routers.md). None of the first four was built for emergencies. The bound is not strictly the hold time plus the restart time: a router that fails while it is awaited adds its own hold time, since it may resume and send the key.

## An election widens a drain

At full size, 15 of 22 emergencies under standing failures ended only with the failures, at 271 s. Two that stalled were held by routers that had failed 50 to 90 s after answering, so every router was
awaited again. The leader had crashed at 168 s, when all of those were still failed. A new leader has no sets, and needs two waves to derive them. At that age waves were over a minute apart, and each router that failed meanwhile added its hold time.
The intervals now start again at 2 s when the leader awaits every router again. The routers that are hung at the election still hold the drain. The gain is not measured.

## A session reset ended a drain

The routers behind a lost session counted as failed if none had reported since. That inference is for partitions, but it also fired on a closed connection, when a
cut-off router restarted its session for the fallback. An emergency then ended as `complete`, and a router two hops away lost 20 of 20 routes.

A router now reports which sessions ended by its hold timer, BFD or the link. Only those say anything about the routers behind the peer. After a closed connection the peer itself
gets 1 s to report, since it may be retaining routes. That costs a drain 1 s right after a kill, and up to 180 s if a router dies together with its only peers and their connections close.
`knownissues/scripts/session-reset-ends-emergency-drain` lost the routes in 5 of 5 runs before, and in 0 of 5 after.

## A late report of a reset ended a drain

A report that took longer than that second still ended an emergency's drain, and the router lost 20 of 20 routes (`knownissues/scripts/late-report-of-reset-ends-drain`).
Now the router behind a closed session stays in the island until its caches have seen its process end, or until its peer no longer lists the session (210 s).
The evidence is that every cache which forwarded one of its last two reports has lost a direct session with it, without an Error Report.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which caches count? | Those that forwarded one of the last two reports | Any one: a reset of one connection would count as a kill. Only the latest report: [a cache forwards heartbeats late](bugs/reset-at-some-caches-ends-drain.md). All that ever forwarded a report: each failed cache would hide kills for minutes. |
| A router that has only the relay | No evidence, so it gets the 210 s | Its session with the cache closes with the BGP session, in a reset as in a kill. Its reports carry a bit that says so. |
| A starved router that closes a session on its own timeout | It sends an Error Report first | Telling FIN from RST: a killed process with unread input sends RST, and proxies change one into the other. |
| Another peer's hold timer or BFD has ended a session too | It stays until it has missed its heartbeats (180 s) | The full 210 s from a peer's restart would hold a drain for 300 s behind a hung router. |
| The second after a closed session | Kept, but it only delays the verdict | Without it, a firewall that resets all connections of a router at once would lose routes which it does not lose today. |

The cost is time. A drain waits up to 210 s for a killed router that had only the relay, that has a cache of v0.3.0, or whose cache has failed since its second-last report.

One case is left, and no protocol can tell it from a kill: all of a router's connections, to its peers and to its caches, are reset, and none returns within a second.
Every other node then receives the same packets as after a kill, and a dead router must not hold a drain.

`TestIslandGatesOnModel` now delays reports by up to 10 s, resets all sessions of a router, and tells kills from failed hosts. Its invariant no longer excuses a router whose report is in transit.
Without the rule, seed 244 fails.

## The model

`TestIslandGatesOnModel` now starts waves despite holdouts at random intervals. Its invariants are the earlier ones, and one more: without a timeout, no reporting router has a route under the key.
They held in 30,000 schedules of up to 7 routers and 30,000 of up to 12. It found two faults on the way:

| Seed | Counterexample | Change |
|---|---|---|
| 1459 | An unverified router had left for another island, never answered, and caused waves for ever. | It counts again only when it rejoins. |
| 4432 | A router's report of a new session met its peer's report of the old one's end, so it counted as dead while it had a route. The earlier rule had this too. | A new claim also gets 1 s. |

Without the peers of senders, seed 576 fails. Without the unverified set 8,000 schedules pass, and a unit test fails.
`TestLaterFailuresDoNotHoldADrainOnModel` has a router hang every 5 s while one retains a route: the drain ends with that route, and without the sets it does not.

## The question for many machines

One machine holds a tenth of the preset, whose island of 300 routers often has no failed one, and its load makes BFD fail by itself.
**With these rules, at 6,000 routers on sites 20 to 40 ms apart, what are the median and p99 under standing failures without and with BFD, the times of the worst and a minor key,
and that of a federation-wide emergency with a power loss and a site cut off? Does each pass its audit?** A quarter of the preset with BFD comes first, since it shows faults of the tooling for a twentieth of the cost.

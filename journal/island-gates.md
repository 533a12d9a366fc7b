# Island gates

## Problem

In v0.3.0 every gate waited for every signing router of the federation, and among thousands one is always down. A router without any route under the key
delayed a scheduled rollover by 2 cycles if it was killed, by 4 if it was external, by 142 if any session had `require_bgpsec`, and by up to 89 days if it was cut off.
The leader stored every router's answer to every probe, and walked all routers for each gate.

## Design

The leader derives a snapshot from the routers' session lists: components by union-find, and for each island an index of its routers. Evidence from an older
snapshot is as safe as a delayed response, so snapshots are built lazily and at a bounded rate. A first version rebuilt the topology for every
snapshot, at 19 ms for 6,000 routers; reports that change no session now only discard the indexes.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When has a router stopped? | When its peers have ended its sessions after its last report. | Missed heartbeats: 180 s, although BFD or a closed socket tells at once. A ping from the leader: one more message and timer, to save only routes that are doomed anyway. |
| And routers that fail together? | A set whose sessions nobody contradicts has stopped if a peer has lost a session with it since any of its reports. | Each router on its own: the inner routers of a partitioned network vouched for its borders for 180 s. |
| How long does an ended session link? | For the default hold time plus restart time, listed by the router and remembered by the leader. | One of the two alone: a restart makes the router forget its foreign peer, and an election the leader. |
| Who stays in a drain after a split? | Each probe holds a set of components, which each snapshot maps to their successors. | A member set per key: routers × keys. No splits while a drain runs: one held drain would merge islands for 89 days. |
| How do caches aggregate? | A watermark on the probes' numbers and at most 128 listed answers per report. A probe gets a new number when its island gains a router. | A bit per probe: still routers × keys. Sums per cache: most caches serve two routers. |
| How does "had a foreign peer" survive an election? | The leader stores the set in Raft when it changes. | Treating every unreported router so: one that was enrolled and never started would hold young keys for seven days. |
| How does silence survive an election? | Caches repeat a router's last report, for seven days, with its age. | The list that each CA echoed: it made every evaluation depend on the caller. If the cache is lost too, the drain's timeout of three cycles bounds the wait. |
| Does a joiner restart the waves? | Not if it has stored and sent nothing under the key, and has neither restarted nor lost a session recently. | Never: a router can take a route after its first answer, pass it on and restart. |

Departures from the design: a scheduled purge does not wait for routers that cannot report, since it holds nothing back. A silent signer counts for its own stage gate.

## The model

`TestIslandGatesOnModel` runs the real aggregator, probe feed and summaries against 3 to 7 routers with one prefix: updates in transit for up to 300 s, sessions whose
ends notice a failure separately, retained routes, restarts, cut-off and foreign routers, merging and splitting islands, and elections with lost caches. Two more tests
check that no router outside the island is probed or delays a gate, and that one which dies inside it delays a gate only for the hold time plus the restart time.
The routers' answers follow `drain.Tracker`, but are a second implementation. `TestSimulation` runs the real CA against the same aggregator.

    go test ./internal/report -run OnModel -model-schedules 30000 -model-first-seed 1000000

The first invariant was "no router that has been in the island has a route under the old key". It is false, in about 1 of 150 schedules, and cannot be made true
together with the bound for a dead router. Every counterexample is a route that has crossed a session which has already failed:

| Seed | Counterexample | Why it stays |
|---|---|---|
| 1192 | A cut-off router retains routes from a session that its peer has ended. | It cannot be told from a dead router. |
| 100065 | A router's only peer has ended the session, the router has not noticed, and its answer is in transit. | The same, until its next report. |
| 168 | A router restarts and the leader changes, so nobody remembers a session whose other end has not noticed. | Sessions would have to be in the Raft log. |
| 202200 | The leader changes in a drain that has outlasted the linger time, and a withdrawal is still stalled beyond the split. | The same |

Those routes end with their sessions, and are `retired` until then. The invariant that is checked: no route over intact sessions is left, and no other either outside these
four cases. It held in 30,000 schedules, 24,056 of them with a complete drain. The seeds are those of the model's first version, and the final one
passed 10,000 further schedules.

With one safeguard removed at a time, 1,500 schedules catch the loss of the signer's own membership (seed 8), of silent peers (26), of the stored foreign peers (1134) and of ended
sessions (1301). They miss the loss of the second wave's quiescence, the new leader's wait, the renumbering and the split components, which need races that the model rarely draws. Each of the eight fails a unit test.

Unit tests found two more counterexamples. A router that claimed a new session before its peer had reported it looked dead, so a claim now needs a later change at the peer to be contradicted.
And a cache did not summarize a heartbeat again when the router's island arrived, which cost a wave 60 s.

## A session reset opened the stage gate

A model review found this on real processes. The first report of a reset made every router behind that session count as stopped, until the other end's report arrived.
The gate opened in that window although a cut-off router three hops away lacked the key, and that router lost all 20 routes (`knownissues/scripts/session-reset-opens-stage-gate`).
The same window ended a drain's fixed wait. The model had not found it.

| Option | Result |
|---|---|
| Count the end of a session only after a grace period | It depends on the delay of reports, and does not cover the time to reconnect. |
| Await every router that an ended session links | Each dead router would hold a young standby for 210 s. |
| Await such a router only if it is known to be cut off: a session outlasted its reports by more than the hold time, or it reports a stale view | Chosen. The relay gives every other router the key when it returns. |

This departs from the bound for a dead router: one that was cut off before it died delays a gate for 210 s after its last session.
A router that stays away for longer and returns still cut off lacks the key, as does any cut-off router that joins an island.

## The counterexamples on real processes

`knownissues/scripts/drain-misses-retained-routes` stages them on a chain whose last router has `require_bgpsec`. The table gives the routes lost, of 20, in one run each.

| Seed | Last router has the relay | It has `relay = false` | It has only a standard cache |
|---|---|---|---|
| 1192 | not run | 0, after the changes | not run |
| 100065 | 0 | **20**, now 0 | 0, after the changes: the extent is unknown |
| 168 | 0 | **20**, now 0 | **20**, now 0 |

So "they are `retired` until then" protected only relay peers. Two changes followed:

- A retired route went unsigned to every peer without the relay, which only stood for "has a Pathseal cache". That now has its own feature bit.
- A router stores its sessions and reports those of its previous process as ended, so a new leader learns of them. Sessions in the Raft log would cost a write per flap,
  and linking all recently restarted routers would merge unrelated islands. A session is still forgotten if the leader changes and neither end can report it: both have lost their disks, or are down and unknown to every cache.

Seed 202200 could not be staged: a blocked session ends at its hold timer, before the linger time, and takes the routes with it. It needs a live session that stalls a withdrawal
for 210 s, and the route at risk is then one that has been withdrawn.

## Degraded caches, and cut-off routers after an election

A degraded view is fresh and at the right position, but lacks a member's latest publication. `knownissues/scripts/degraded-view-lacks-new-key` causes one with a cache's clock.

| Case | Result | Change |
|---|---|---|
| All of a router's caches are degraded, and its session is reset | It left the stage gate, and lost 20 of 20 routes. | It holds scheduled stage gates of the degraded network while an ended session links it. Counting it as cut off would let one member's expired manifest make every dead router delay every gate. |
| One of three is degraded | The gate opened on a healthy cache's view. At each later publication that the degraded cache read first, the key left the view: 140 outages in ten rollovers of another router. | The selector skips an update that would remove a key which another cache validates. Merging the two would leave the view without one age. |

A review of the unit tests showed that an election erased the knowledge that a router was cut off. A listed peer that has not reported to this leader now counts as cut off,
and so does one whose last report is older than a listed session's end can explain.

## Foreign peers keep their waits

A foreign peer costs its island two cycles for a young key and two per drain. A killed router that had one holds a young standby's stage gate, in the islands of unknown extent, for up to seven days.
No evidence of a router was found that shortens these safely in the usual case:

| Evidence | Why it is not used |
|---|---|
| The peer has consumed the re-signs, or its RTR session has the key | It says nothing of the routers behind the peer. Their standard caches treat the revocation as an emergency, so `retired` does not cover a mistake. |
| No route under the key went to a foreign peer for two cycles | Safe for the drain, but it needs a history per key across sessions and restarts, and a BGPsec peer normally gets routes under most keys of the island. |
| The silent router's Pathseal peers and caches have lost it | A partition looks the same and can spare the foreign session. The router then gets routes under a key that it lacks, and no relay can bring it. |
| The router reported that it was stopping | Safe for the stage gate, since views are not stored. A killed router cannot send it, and `rollover exempt` covers a planned stop. |

## Late emergencies under starvation

60 routers (4 without caches), 108 processes on two cores that other work shared, 20 s cycles, and two waves of 60 scheduled rollovers and 30 emergencies. Profiles showed
about one core in all, 5% of it for the leader and a fifth of a replica's for TLS handshakes. The table has the first wave's medians, in seconds after the request.

| Run | The CA decides | Half of the routers have dropped the key | The last has | The CA's commit is acknowledged |
|---|---|---|---|---|
| Before, three runs | 10.0 | 15.5, 16.9, 18.5 | 45.2, 56.6, 57.6 | 37.2, 43.7, 41.3 |
| After, one run beside the third | 10.0 | 24.8 | 25.2 | 42.0 |

- The revocation does go first, as a record. The audit dates it by the commit, which took 6 to 21 s and waits for the one in flight.
- The routers without caches were last, by 30 to 40 s. One slow answer ended each relayed session after 1 s, and the new handshakes failed for the same slowness. Now one relayed session
  has a direct one's timeout. A longer timeout for all would slow the replacement of a stalled relay.
- An emergency without a published standby waits for that commit before it switches, as documented, and decided up to 51 s after its request. Revoking first would cost its routes.
- In the last two runs, 15 and 16 routers used the fallback, whose 30 s are 1 s at this cycle. The audit reports that as P2 violations, so no run passed it. The only route losses were the emergencies', 0 to 97 s in all.

## Measurements

On a machine with a load of about 200 on 32 cores, five routers, default timers, and a fault at a router of another island
(`TestRouterOfAnotherIslandDelaysNoRolloverWithDefaultTimers`): 0.3 to 1.2 s per rollover, and 4.0 s if the leader had just been killed.
A first key took 0.14 s, and the end of a quarantine 0.3 to 1.1 s.

With 10 s cycles, one run each, the cases of the problem took 0.02 to 0.09 cycle, and 0.16 with the leader killed. An emergency on a router without a key, beside a stopped
router, waited 60 s in `stage` on v0.3.0, and now switches at once.

`BenchmarkWave` is the leader's work for one wave of every key, without HTTP and JSON, on the same loaded machine:

| Routers | 1 key | 60% of them rolling |
|---|---|---|
| 600 | 1.5 ms | 2.8 ms |
| 6,000 | 12 ms | 28 ms |

Sending each probe to each cache of its island still takes caches × keys bytes.

A lab of 70 routers and the `small` preset passed the audit with 36 scheduled rollovers each (20 s cycles, hold time 9 s for the former), while routers were killed, paused and partitioned
and two replicas were killed at each phase. No rollover took over 10 s. [The relay's entry](relay.md) has `bench failures`.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Gates

A gate holds a rollover until the routers that its routes can reach are ready. Routers report to their caches, caches forward to the
repository leader, and the CA asks the leader. A router that keeps a gate closed is a **holdout**. Times are for the default cycle of 10 minutes.

| Gate | Waits for |
|---|---|
| Stage | Each router of the signer's island to report a view with the new key. A standby is normally weeks old, so all have it. A silent router need not once the key has been published for the CA's `manifest_lifetime` (seven days), since any view without it has expired. |
| Drain | Two waves of probes over the island. In the first, each router reports that no usable route depends on the old key and that its peers have consumed its re-signs. In the second, each confirms that it has not seen the key since. Further waves wait only for the routers that have the key or have not answered, and for the peers of those that may have sent it. |
| Purge | Each router of the island with a fresh view to apply the revocation. In an emergency, each such router of the federation. |

### Islands

The signer's **island** is the routers that BGPsec sessions link to it. Signatures do not cross a router that does not sign, so a
router outside the island delays no gate, and is not asked.

- Routers report their sessions. One counts if either end reports it, and after its end for 3.5 minutes, or for as long as its routes are retained.
- A router that was in the island at any time since the switch stays in the drain while it reports.
- A router is **silent** after 3 minutes without a report. It still counts while a reporting router has a session with it, directly or through other silent routers.
- A router that dies leaves the island when its peers have ended its sessions: at once if BFD detects it, after a second if it was killed, and otherwise a keepalive interval after the hold time. Routes
  under the old key that they retain for its restart still hold the drain. The routers behind it, as in a partitioned network, leave with it only after BFD, the hold timer or the loss of the link.
- A router that fails after it has answered two waves does not hold the drain, unless a peer may have sent it the key since. In an island of unknown extent it does.
- A router that has run without reports or with a stale view stays for those 3.5 minutes after its last session, since it would return from a reset without the new key.
  So does one whose view is degraded for the signer's network, for a scheduled stage gate.

A BGPsec peer is **foreign** if it does not confirm the session in reports of its own, as with an external router or one with `standard_rtr`.
An island with a foreign peer or a silent router has an **unknown extent**. All such islands count as one, in which a key is used no sooner than
20 minutes after its publication, and a scheduled drain lasts at least 20 minutes (`wait_cause` is `non_reporting`). A silent router that had a foreign peer stays
a member, because nobody can tell whether it runs. One that had a session without the relay, as with `relay = false` or v0.3.0, stays a member for the stage gate.

### When a gate stays closed

`rollover status` names up to 16 holdouts and 16 skipped routers, each with its cause, what to check, and
when the wait ends. It tells a router that is down or paused (`silent`) from one whose caches do not reach the
repository (`caches_silent`), and names the peer with the longest backlog of re-signs (`slow_session`).
`non_reporting` lists the routers that make the extent unknown, such as those with a `foreign_peer`. `gate_held` is raised after 30 minutes.
A deadline that is days away is shown once the gate has not moved for `silence_timeout`.

| Situation | The gate opens |
|---|---|
| A router lacks the new key | When it gets the key, leaves the island or, if it is silent, after `manifest_lifetime`. At the latest with `gate_overridden`, 24 hours before the old certificate expires, but not within 24 hours of the new key's publication. |
| The same, and the signer has no usable key | 20 minutes after the publication. A router that was renamed or enrolled again and still signs with its key does have one. |
| The same, with `rollover start ROUTER --allow-fallback` | 20 minutes after the publication, also for the rollovers that the request queues behind. The router then uses the fallback, which changes selection and policy, and so can lose routes. |
| A router has been silent for 20 minutes | The drain skips it, but no sooner than 20 minutes after the switch. |
| A router reports, but completes no wave | 30 minutes after the switch, once no router has reported a route under the key for 20 minutes and for `silence_timeout`. |
| A router keeps reporting routes under the key | With `key revoke`, or with `gate_overridden` 24 hours before the certificate expires; both may lose routes. After 24 hours the signer's next rollover can start, and also waits for this key. The key of a decommissioned router, of a rollover by `recovery`, or with the cause `unknown` is overridden after 24 hours. |
| The same, with `--allow-fallback` in this rollover or one requested during it, for a key with the cause `unknown`, or for that of a router that was decommissioned and not renamed | The routes of a stalled peer no longer hold the gate. Those that it still does not re-sign are lost 15 minutes after the revocation. |
| Most routers are silent, in the island, in the federation and in most networks | The reporting path is at fault, so a scheduled drain waits without a limit. |

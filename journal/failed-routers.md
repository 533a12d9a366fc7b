# Scheduled rollovers beside failed routers
**Removed** by the commit "Remove skip_hung_routers", whose parent has the code. A setting that loses tens of thousands of routes is a bug. The emergencies' drain of retired keys and the two shorter delays stay.


## Problem

With 1% of 6,000 routers failed, a scheduled rollover took a median of 156 s. Some router of the 3,134-router island had always just hung, been partitioned or restarted,
and the drain waited for its BGP timers and for the routes behind it ([drain-scope](drain-scope.md)). In an island of relay sessions that wait buys only a label:
a route under a retired key keeps its rank, its policy result and its signatures for 900 s, and a failed router's routes end within 360 s.

## The rule

Routers report facts, and the leader decides. Answers keep their meaning, so an emergency, an older leader or an island that does not qualify reads them as before.

| Fact | Meaning |
|---|---|
| Unresponsive peer | It has owed the acknowledgement of a marker for 0.5 s, and has sent no byte. A router with unread input sends a heartbeat every 250 ms. The checks run only near a rollover. |
| Remainder | The router's routes under the key have stopped changing, and its responsive peers have consumed its output. It names the peers that supply those routes, and those that have not consumed. |
| Allows retired routes | All its BGPsec sessions have the relay, and 4/3 of the hold time plus two restart times fit into half the retirement. One router without that keeps the earlier rule for its island. |

A router is *lost* if every peer has ended or listed its session, and neither it nor a router that hangs together with it has reported since. The drain skips it.
A remainder counts as an answer of zero if each blocked peer is lost, and each supplier is lost or is itself reached from a lost router or from retained routes.
So a router whose live supplier has nothing left holds the drain, whatever else has hung, and routers that supply each other explain nothing. Two quiescent probe rounds end the drain as before.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What tells slow from hung? | Silence on every BGP session and in the reports | Reports alone: they took 25 s under load. Acknowledgements alone: they queue behind a backlog. BFD: it runs in another process, and is optional. |
| Which routes does a failure explain? | Those that the graph of suppliers reaches from it | By the failed router's ASN in the path: one hung router would excuse its whole network and everything behind it. A mark per route in BGP: exact, but work per route. |
| A link that stalls between two live routers | Holds the drain | The hold timer makes skipping it safe, but a lossy link looks the same and never ends. |
| A router that fails with no witness, such as behind a hung one | Skipped while it does not answer and no established session leads to it | Waiting for its heartbeats: with 60 failed routers there is often one. |
| A router that resumes during the drain | Holds it only while it reports routes under the key | Awaiting it again: 0.7 routers return each second, and each would add a round. |
| The purge | Skips the same routers | It holds nothing back. |
| The stage gate | Waits for a hung router that lacks the key, so a second rollover straight after the first can take the hold time | Skipping it, as at first: a model reviewer resumed the router without caches and relay. It used the fallback, and a customer with `require_bgpsec` lost 100 of 100 routes. |
| Retained routes | Explain a remainder only until the restarted peer begins its table | Throughout: retention lasts while the table makes progress, which can outlast the retirement. |

No state was deleted. Emergencies and other islands still need the awaited and unverified sets, and the evidence of a kill.

## Why it is off by default

The rule is the CA's setting `skip_hung_routers`, because no rule can have all three of these:

1. The revocation comes seconds after the switch, although a router with routes under the key is silent.
2. P4: routes under a revoked key are out of use 20 minutes later.
3. No route is lost, however slow a router is.

Until the revocation, a hung router sends the same as one that has paused and will then be slow: nothing. So the key is revoked in both cases, and P4 ends the slow router's routes before their re-signs are done.
Skipping only ended sessions and retained routes does not escape this. A model reviewer killed a transit router, restarted it after the revocation, and starved a router two hops behind it:
47,699 of 60,000 routes were withdrawn. Any skip leaves re-signs that nothing awaits. So the default gives up the first property, and the setting the third.

## What cannot be proved

A router that is silent for a second and then keeps its sessions, but needs over 15 minutes for its re-signs, loses routes. Nothing tells it from a hung router at the revocation,
and P4 forbids a longer retirement. A router that is merely that slow holds the drain. So does one that fails to re-sign, unless it claims to have sent everything and also has routes
under the same key from a failed router: suppliers are compared per key, not per route.

`knownissues/scripts/starved-router-outlasts-retirement --control` shows the first case on real processes, with a cycle of 30 s. A transit router stops for 3 s, and then runs for 1 ms twice a second.
Its customer withdrew 69,280 and 81,769 of 100,000 routes in two runs, and none with timers that forbid skipping. With 2 ms five times a second, 60,000 routes were re-signed in time.

## Emergencies

**A scheduled rollover made the next emergency lose routes.** Its request ended the retirement at once, which had been harmless while drains left nothing. Now the retirement ends with the emergency's
revocation, and the emergency drains the retired key too. A thief gains nothing, since the newer key is valid for as long. The revocation of a standby ends nothing either.
A quarantine, and `key revoke` of a key that has signed, still end the retirement at once.

**The CA forgot the retired key.** It found such keys through its finished rollovers, of which it keeps 4 to 16, and as few as one in its record. After that many more, an emergency lost 100 of 100 routes
behind a killed router. The key now carries the fact itself, and stays in the state until its retirement ends.

**They still wait for a hung router,** also if no live router has a route from it. When it resumes, the revocation can overtake the re-signs that its peers have queued, and its legacy peers
would see withdrawals. It would have to delay a revocation until its peers, and theirs in a partition, had flushed. Only a router that was never sent the key could be skipped, and in a large island nearly all were.

With BFD, the model with 400 routers, 0.7 failures a second and messages of up to 200 ms per step gives emergencies a median of 3.9 s and a p90 of 5.0 to 6.2 s. The worst of 313 took 23 s.
The slow case that was traced was a router that had failed after its peer had seen their session close, which nothing tells from a reset.

## Two delays that a held drain caused

| Delay | Cause | Change |
|---|---|---|
| Up to 30 s for scheduled rollovers | An emergency paused other re-signs, also while it only waited for a hung router. | The pause ends in a later probe round, once no re-sign of the emergency has come for a second. |
| The same | A re-sign was postponed for a key on its path while re-signs under any key kept arriving. | A key without progress postpones nothing. |

## The model

`TestIslandGatesOnModel` has a second mode with routers that hang. Its invariant: each route that is left under the key has crossed a failed session, or a router that hung during the drain.
It held in 50,000 schedules of up to 12 routers, 13,508 of them with retired routes. It found two faults:

| Counterexample | Change |
|---|---|
| A router that failed after its only peer had held the drain until it missed its heartbeats. | Routers that no established session leads to are skipped while they do not answer. |
| Seed 503624: a cut-off router's last report listed a peer as unresponsive, which had resumed and lacked the key. The first version's stage gate skipped it. | An unresponsive session still leads to a peer that has reported since. |

Under 0.7 failures a second, scheduled rollovers on the same 400 routers took a median of 4.3 to 4.6 s and a p90 of 6.5 to 7.7 s, and the worst of 313 took 21 s.
Without the second that a probe round waits for released routers, the medians were the same, so it stays.

## Measurements

A transit router hangs, is killed or is partitioned, with default timers, a customer with `require_bgpsec` and observers on the wire (`TestScheduledRolloversDoNotWaitForAFailedTransitRouter`).
On real processes, in both formats, the first version revoked after 0.3 to 0.5 s where a dry run had already found the router, and back-to-back rollovers took up to 1 s. No observer saw a withdrawal.

These runs precede the setting, and had the rule on. `bench failures --duration 2m` ran on five cores of a machine whose other cores were overloaded. The table has the median and p99 in seconds, one run each.

| Seed, format | Build | Shared the cores with | Scheduled | Emergency | Audit |
|---|---|---|---|---|---|
| 93101, packed | Parent | Little | 21.3, 151 | 16.2, 119 | **Failed**: unexplained unsigned routes |
| 93101, packed | First version, with the 30 s pause | Compilers and tests | 4.6, 49 | 21.7, 118 | Passed |
| 93102, packed | Parent | The next row | 20.2, 118 | 17.9, 99 | Passed |
| 93102, packed | The stage gate skips too | The previous row | 12.5, 52 | 24.9, 98 | **Failed**: a start of a router that the workload crashes was not attributed |
| 93102, packed | The stage gate waits | Another lab, after the requests | 1.2, 89 | 12.5, 90 | Passed |
| 93103, BGPsec | The same | Another lab at its start | 0.8, 113 | 21.0, 114 | Passed |
| 93104, packed, BFD | The same | Another lab at its start and end | 6.5, 58 | 4.9, 62 | Passed |

The labs of the two failed audits were not kept, so neither is explained. The slow run with BFD is not either; BFD is known to fail by itself on saturated cores.
Without the stage gate, the p99 of seed 93102 was 11 s. That of 93103 was 94 s: a router's earlier emergency, whose purge waited for the hung router, kept its next drain from skipping.
That was fixed after these runs. Emergencies that a hung router holds for over 90 s end as `stalled`, as in the parent. In the passing run of seed 93102 three did, and emergencies cost 80 routes.

With the setting and that fix, seed 93105 (packed) ran both ways, each lab's requests during the other's idle time. Both audits passed, and no rollover cost a route.

| `skip_hung_routers` | Scheduled | The same without the stage gate | Emergency |
|---|---|---|---|
| Off | 7.2, 113 | 6.5, 113 | 7.2, 110 |
| On | 0.36, 109 | 0.26, 10.5 | 2.7, 113 |

The model's times above include the first version's stage gate.

## Not kept

A sender's answer waits for all route changes that it has queued, since one may replace a route under the key. On relay sessions a scheduled drain could pass them. The run that suggested it turned out
to suffer from false BFD failures, and a first version spun when two caches listed the same key with different flags.

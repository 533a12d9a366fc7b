# Sessions that have expired at one end

## Problem

`bench failures --duration 3m` failed its audit on two of six new seeds (240 routers, default timers, an idle 32-core machine, commit 815df024):

| Seed | P2 violations | Scheduled median, p99 (s) | Emergency median, p99 (s) |
|---|---|---|---|
| 4658 | 1,073 | 0.29, 85 | 0.30, 64 |
| 9423 | 0 | 0.11, 1.7 | 0.15, 3.4 |
| 16023 | 2,808 | 1.34, 168 | 0.89, 140 |
| 31040 | 0 | 0.11, 71 | 0.13, 80 |
| 15547 | 0 | 0.38, 85 | 0.35, 83 |
| 10081 | 0 | 0.32, 78 | 0.33, 83 |

The listed violations came 20 ms after a router resumed from a pause of two minutes, at its peer. The peers' hold timers had expired, so the drain had
gone on, and an emergency had then ended the key's retired period. The router's log gave "the peer opened a new connection" and "broken pipe" as the ends of its
sessions: it saw those before the NOTIFICATIONs in its sockets. So it retained the routes as for a graceful restart, and advertised a table that was two minutes old.

The audit had already gained a rule for the milder form, a `retired` label at such a router ([the relay's entry](relay.md)).

## Options

| Option | Result |
|---|---|
| Widen that rule to rejections after an emergency | Rejected. The first guess was that only the audit was wrong, but the router did advertise routes of sessions that had ended. |
| Count the retention from the failure instead of from its detection | It does not help: the pause was shorter than the hold time plus the restart time. |
| Read the old socket to its end before deciding | A paused virtual machine, or a full buffer, has no NOTIFICATION to read. |
| Expire on the time since the last received message | A reader that is busy, and not paused, would lose its sessions. |
| Expire when neither a write nor the keepalive timer has run for the hold time | Chosen. That is when the peer's timer has expired, and a blocked write does not trigger it. |

New sessions and revocations wait until the routes of such sessions have left the table.

A partition leaves a second gap: the far end's hold timer can start a keepalive interval later, and it uses the routes until then. A router therefore reports a session
for a third of the hold time after its own timer has ended it. That costs a rollover behind a hung or partitioned router up to 30 s, and nothing with BFD.
With both changes the audit's rule is deleted.

## Measurements

Both seeds then passed, side by side on a machine with a load of about 200, so their times say little: scheduled p99 122 and 204 s, medians 11.6 and 2.7 s.

On an idle 32-core machine, commits 093c3251 and 025d4a68 ran in turn with `--duration 2m`, one run per cell and both formats side by side:

| Seed, format | P2 violations | Scheduled median, s | Scheduled p99, s | Emergency median, s | Emergency p99, s |
|---|---|---|---|---|---|
| 4658, packed | 438, then 0 | 0.98, 1.39 | 90, 118 | 0.76, 1.99 | 76, 98 |
| 4658, BGPsec | 1,026, then 0 | 0.58, 1.48 | 88, 118 | 1.06, 2.33 | 92, 98 |
| 16023, packed | 0, 0 | 1.74, 1.51 | 163, 193 | 1.37, 1.14 | 140, 178 |
| 16023, BGPsec | 0, 0 | 3.08, 2.37 | 164, 193 | 3.04, 2.03 | 141, 178 |

Every p99 is worse, the scheduled ones by the 30 s above. Seed 16023 also gained 220 and 2,038 transitions with the reason `emergency`, which were not traced; seed 4658 lost its 27,000.

The scenario with a paused router passed six runs of six without the fix, because the NOTIFICATION won the race. `TestSessionOfAStalledProcessEndsByItsHoldTimer` forces each order.
The scenario with a partition failed three runs of three without it.

With BFD at its defaults on four routers, and the host of one with routes under the key failing just before the request, nine rollovers revoked the key after 0.8 to 1.8 s
(`knownissues/scripts/failed-host-delays-rollover-despite-bfd`, same load). Without BFD the first was still in its drain after 45 s. `bench failures` has no BFD,
because a lab's routers share one address and its proxies carry only TCP.

## Starved labs

The 60-router run of [the gates' entry](island-gates.md), on two shared cores but with the default timers, passed its audit without any exempted transition (one run).

`bench failures --seed 70917 --duration 3m` with its 330 processes on two shared cores, at a load of 250 to 600, failed twice, with 10,365 and 51,796 violations of P2 and none of another promise.
The one that was traced is a fault's own UPDATE, which took 15.4 s to the next router; the audit matches a change with its cause for 14.8 s. The others were not traced, so these runs neither show nor exclude a loss.

Two later runs were traced in full. Each had 120 routers (`continental` at scale 0.02, 5,000 prefixes), 100 rollovers and all its processes on one core. Their logs were audited a second time by a build whose only
change was a base settle time of 40 s instead of 10 s. That build is not committed, since a longer window is an exemption.

| Seed | Median of scheduled rollovers | Violations of P2 | With 40 s | Routes that became `invalid` or `retired`, or whose predecessor expired |
|---|---|---|---|---|
| 70917 | 58 s | 588 | 0 | 0 |
| 70918, beside a busy loop | 105 s | 21,666 | 1 | 0 |

So those violations are changes from faults and churn that took longer than the window to reach the next router. The remaining one is the withdrawal of a best external route that its receiver had not selected,
43 s after the route's arrival. No key caused a loss in either run, and `bench failures` still fails its audit at that load.

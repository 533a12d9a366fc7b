# Checks after the bug fixes

All ran on one 32-core machine, each on its own cores. The soaks and the two-core runs used its disk, and the others a tmpfs.
The product code is final at 2bdbb0d.

| Check | Commit | Result |
|---|---|---|
| `make test` on two cores | b2172c2 | Passed in 102 minutes. The takeover scenario alone uses about 90% of both. |
| The tests of each package that changed since, on two cores | 2bdbb0d | Passed |
| `make mutants`, `make race` | b2172c2 | Passed |
| `make blackbox` on eight cores | b2172c2 | **Two failures**; see below |
| The soak of the manual, three labs on six cores | 7b6e56a | **Six late emergencies** in 10,088 rollovers; see below |
| The same seed on 11 cores | 6d662bb, which differs from 2bdbb0d in one function of `key report` | No violation in 10,086 rollovers |
| Rolling upgrades from 837ecc6 and 8d20c4c, and the stored files and CA backups of those and 4906545, by a model tester's script | b2172c2, 2bdbb0d | Nothing was lost in or after an upgrade. The second run reported 20 withdrawn routes while its fabric still ran 4906545. |

## The soak

The six emergencies revoked after 3.8 to 4.4 s, all in the second half of the run, when the cores were 88 to 97% busy. In the two that were
traced, the CA requested the revocation 1.3 and 2.5 s after the start, and its publication took about 2.5 s. A probe saw no `fsync` above 0.25 s.

## The black-box tests

- `retained_origins_outlive_anchor_disk_and_key` sent a command 27 ms after restarting the trust anchor, which did not listen yet. It now waits for the listener.
- `TestRound/bgpsec` with seed 4270216713 had two emergencies beyond 0.6 cycle, beside seven other labs on eight cores, and again alone on two.
  Their new keys took 1 to 2 s to publish, after which [bug 60's fix](bugs/late-emergency-switch-shortens-drain.md) grants the whole drain. The limit is unchanged, and
  `TestRound` no longer overlaps the fault cases. On 17 cores that seed met the limit.
- That third run failed otherwise, under "no session is reset". A router's view was stale for 0.15 s, so it restarted the session of the peer that sends
  forgeries, as the manual allows. The checker accepts that only if one of its samples shows the fallback, which lasted 20 ms. The check is
  unchanged and can fail again in this way: it reads no logs, so any replacement would be weaker.

# The independent check after v0.3.0

A model that had written none of the product listed the promises of the brief and the manual, read the code behind the newest ones, and ran and extended
[the black box](independent-check.md). It reads no log and no audit. All labs were real processes on a tmpfs, with a 4 s cycle.

## Method

The earlier cases and rounds record BGP peers, RTR and RRDP clients and operators under crashes, pauses, partitions and restored disks. Six new cases (`requests_*`) add members' operators.
These add, remove and list ROAs and providers, race two hosts for each join token, revoke tokens, credentials and keys, and start rollovers and emergencies.
Every second command goes to one CA alone, which can be a standby or a superseded one. Meanwhile CAs or hosting processes and one replica at a time fail at random.
The checker replays the acknowledged requests, and compares every later answer and each cache's last payloads with that.

## Runs

| Commit | Run | Result |
|---|---|---|
| 3856b91a | Whole, on a disk that other work saturated | Stopped after three minutes, without a result |
| 3856b91a | Whole; seeds 1332484637 and 3512959112 | 201 of 202 cases and two of four rounds passed. See the first three mistakes below. |
| Without the fixes | Three new cases | **Two wrong refusals** by a superseded CA |
| With the first fix | The new cases in both formats; seeds 2755783010 and 2507459148 | **One more** in the second run. The first failed only under the fourth mistake. |
| f692806e | Two rounds with `--dial-cas` (seed 2702297988), and two also with `--hosted-cas` (2548598175) | Passed. The latter left out `ca_faults` and `total_outage`, which would fail one process several times at once. |
| 1fe0216e | The new cases; seed 4075707804 | Passed |
| 46544f8f | Rounds; seed 2181072223 | Three of four passed; see the fifth mistake. The cases were stopped at the sixth. |
| **3d5e370b** | All 214 cases; seed 1808605116 | **Passed.** 125 lost no route, and the others only in the periods that the manual permits. |
| **ea40137d** | Rounds; seed 1371315002 | **Passed**, with 546 rollover commands, 2,274 injected routes and 2,055,760 recorded updates. |

The two commits differ in one change of the product, 698c0bdf, which the cases did not include. Neither run has 81d8bdb4 or a later change.

## Promises and verdicts

The counts are those of the last two runs. "Holds" means that they found no violation outside the [manual's exceptions](../docs/promises.md#exceptions).

| Promise | Source | Checks | Verdict |
|---|---|---|---|
| P1: only correctly signed paths are valid, and no forgery is accepted | Brief | 5,727,588 | Holds |
| P2: a scheduled rollover loses no route, also with stale caches and across restarts | Brief | 3,892,256 | Holds |
| P3: acknowledged publications and revocations survive a minority's crash | Brief | 1,140,593 | Holds |
| P4: revoked keys go within two cycles, and cut-off routers are flagged stale | Brief | 489,854 | Holds |
| P5: routes across a legacy hop are unsigned and reachable | Brief | 11,930,914 | Holds |
| An emergency revokes within 0.6 cycle, and is in the key report | Brief, emergency | 36 in the cases, and the rounds' | Holds |
| The schedule replaces a key within its lifetime, unless it is frozen | Brief, rollover | 18 | Holds |
| The stage gate waits for a cut-off router, and an island's gates for no timer | rollover | 26 | Holds |
| A quarantined router gets no key | emergency | 38 | Holds |
| Each replica reports every key that signed, and serves the federation's revocations as SLURM | monitoring, cache | 10,960 | Holds |
| A revoked or expired member keeps its origins | concepts | 30,588 | Holds |
| A router without caches stays fresh through the relay | router | 102 | Holds |
| Acknowledged changes of ROAs and providers survive takeovers, moves and a recovery, and no CA answers from an older state | takeover, hosted-cas | 12,477, and 144 at the caches | Holds after the fixes |
| Acknowledged emergencies and key revocations survive those too, also with routers that dial their CA | emergency, hosted-cas | Part of P3 | Holds |
| A move between a hosted and an own CA loses no route | hosted-cas | Two labs, part of P2 | Holds |
| A token serves one key, and none after its revocation | credentials | 338 | Holds |
| Revoked credentials stay refused, and others keep working | credentials | 178 | Holds |
| Certificates of nodes, memberships and operators renew during faults | credentials | Four labs that outlast their first certificates | Holds |
| A hosted member reads and changes only its own CA | Threat model | Requests for another's CA are tested only by `TestHostedMemberReachesOnlyItsOwnCA`. | Read, not checked from outside |
| Speed and scale, other vendors' software, upgrades, key stores, the route server, the rejection of paths by ASPA, and orders for every key | Brief, their pages | None | Not checked here |

## Faults of the product

- [A superseded CA refused requests from its old state](bugs/superseded-ca-refuses-from-old-state.md), and a CA took the delayed answer to another read for its own.
- [`federation release` took any standby for a member that has moved out](bugs/release-trusts-any-standby.md).
- [Large responses locked a hosted member's operators out](bugs/large-responses-lock-out-hosted-operators.md), a gap in 4ba6d9d5.

Reading found all three, and the random faults showed that the first fix was incomplete. Reading d79f3185, 3856b91a, the write basis, recent reads and shared lease renewals found no fault.

**"Has lost its lease" under load** did not reproduce. Six labs, each on one core with 40 busy loops, accepted 1,147 emergencies without it, with own and hosted CAs, with and without standbys,
at cycles of 2 and 60 s. The CA gives that text whenever a request's context ends. The one traced instance was a restarted CA that took a request before it had learnt that it was the standby.
A real takeover and a client that disconnects log it too. A command repeats a rollover or a revocation once at the successor.

## Mistakes of the check

1. `manifest_expires_behind_cut_off_signer` sent a command 7 ms after restarting the CA. It now waits for the listener.
2. One round had stale views while three more labs and a build ran on its cores. The checker itself recorded nothing for 10 s. No check was changed.
3. The rounds dated a scheduled revocation by its CRL. After a loss of quorum the ledger's entry came 0.25 s earlier, and caches rightly dropped the key. The rounds now take the earlier of the two commits.
4. The new check of joined credentials expected another error text, and that unused credentials outlast a two-minute authority.
5. A router showed four invalid routes from a restarted peer, all injected under keys that emergencies had revoked. The allowance counted the two retained ones, but not the two sent since. On that record it is now exactly four.
6. A rename had detached the field `holdouts` from its JSON name, so one check always failed.

# The other checks after v0.3.0

All ran on one shared 32-core machine, with the labs on a tmpfs except in `.ci/run`. The product's code is final at 81d8bdb4.

| Check | Commit | Result |
|---|---|---|
| `.ci/run` on a fresh clone and 14 cores | e2cd05b7 | Passed in 28 minutes |
| `make mutants` | c6e21593 | Passed |
| `make simulate` | 3dc3530d; bafe62fe and 43680f26 | **One of 100 new seeds failed** (below); 100 further ones passed |
| `make race` at low priority | 20031f27 | One race, in a test's helper, now fixed. **Timeouts** in three packages. |
| The same on six cores | 55c8981a | No race. **Seven tests of `internal/repo` failed**, five of them before their replicas had started. That package passed with `-parallel 3` at c6e21593. |
| The soak: two labs on four cores, seed 61001 | d74b9b84 | No violation in 2,014 rollovers |
| The soak: eight labs on ten cores, seed 61002 | The same product | **37 violations of P2** in 8,042 rollovers (below) |
| `bench failures --seed 62001 --duration 2m` on six cores | The same | The audit passed. Medians of 4.1 and 6.1 s, which **miss** 3 s, and a p99 of 121 s |
| The README's `demo` on a fresh clone and two cores; the Debian package's | 80e1861c | Passed |
| `make test` on two cores | 80e1861c | **Two flaky tests**, both fixed since: the emergency's three Raft entries, and the simulator's determinism |
| The same | dfa64600 | **Over 35 minutes**, against a target of 20 |

**The soak's violations** are four unsigned fallbacks of 44 to 652 ms, with their session restarts and one router's downgraded routes. None of those that the audit listed is a lost route.
At a cycle of 3 s a router waits 150 ms for a new view. Two fallbacks began 165 ms after a forged UPDATE on that session. The others were during partitions that held some of the router's caches.
Too few cores are the likely cause, but that was not shown, and no script reproduces them.

**The simulator's seed 926681540** failed P4, although the key was revoked after 12 s. By the code, a standby that ends an emergency which only the ledger has writes `emergency_finished`,
but no `rollover_finished` to its event log, which the audit reads. The saved scenario did not reproduce it; a unit test later did, and it is [fixed](bugs/successor-skips-purge-of-recorded-emergency.md).

# The independent check after key communities and `skip_hung_routers`

A model that had written none of the product ran the black box, and tested the default drain gate on real processes. All labs were on a tmpfs.

| Commit | Run | Result |
|---|---|---|
| cce39431 | The packed cases; seeds 1420353873 and 2434217116 | 105 of 107 passed. See the first two replaced checks. |
| ea9f447c | Rounds (4143064570) and BGPsec cases (3850466553), on shared cores; stopped early | 13 cases passed and **three failed**, and the rounds' checker panicked on a router without a key. Labs in separate namespaces stalled in the same seconds; the cause was not shown. |
| 36c8d769 | All 214 cases; seeds 1424150545, 4215812754 and 348210528 | **Passed** |
| 36c8d769 | Rounds; seed 1525047451 | **All four failed** "a re-sign sends no unsigned UPDATE", and no other check. See the third replaced check. |
| 36c8d769 | Rounds with that replacement; seed 964224949 | Two passed, and **two failed** that check alone; see below. |

**Open: duplicate UPDATEs.** The packed and the mixed round had 8,932 and 6,832 unsigned UPDATEs that the new check rejects. Of the former, 3,780 came when views became fresh after a loss of quorum,
and repeated a route whose key communities had just gone. The others were not examined. No route was lost, downgraded or moved. The likely cause of the repetition is that a router announces its table again at its own
change, after an upstream router's change has removed the communities. The check was not relaxed, so a round can fail in this way.

## Replaced checks

None has had a review by a non-author.

1. `emergency_follows_retirement` expected an emergency's request to end a retirement, which its revocation now does, up to 0.6 cycle later. The case counts the same bound from the revocation,
   and also checks that deadline and that the routes stay until then.
2. `revocation_remains_only_at_restarted_routers` started a rollover that raced the CA's own emergency. It now requires the CA to replace the key without a command.
3. The rounds accept an unsigned UPDATE that changes a route's key communities. Unless it removes them, a router on its path must show a view of the documented age.

## The default drain gate

A default that skipped only ended sessions was rejected, because it also loses routes. On cce39431 a transit router was killed for 3 s, and the drain ended on the retained routes. A router two hops
behind it then ran for 1 ms twice a second, and 47,699 of 60,000 routes were withdrawn. With the restarted router starved instead, 26,720 were. Without a rollover none was, and with the final default none either.

| Fault, on a21ee070 or later | Result |
|---|---|
| A leaf router, or a transit router with only the relay, is starved for 12 cycles | The drain waited, and no route was lost. A first pair of runs was void, because its script left the router stopped. |
| Pauses, kills, one-way partitions and BFD failures, each without and with a rollover | In 28 pairs the same observers lost routes, or none did, and no route was retired. |
| The same without BFD, with a hold time of 4 s | In 12 pairs, partitions of 2.2 s lost routes twice only with the rollover and once only without. TCP's backoff probably reached the hold time; with 9 s that did not recur. |
| `key revoke` of the new key during a retirement | It ends the retirement at once, which the manual now says. |

**Two replaced checks are undone.** A model review found both weaker. The rounds' new check accepted any UPDATE that removes key communities, and its bound on the view's age was empty at cycles up to 3 s.
The wait for a signing key applied to every caller, not only after an emergency. With the earlier check, all four rounds fail on the UPDATEs of key communities, as in their first run.

# Suspected bugs

What model testers and reviewers suspected, and what was tried. "Router test" means a router in a test process with mock peers and a mock cache.

| Suspicion | Tried | Result |
|---|---|---|
| A blocked transition log stalls routing | `strace` delays in a lab | [Bug 309](bugs/hung-transition-log-stops-views.md), fixed |
| Scheduled keys count as stolen after eight days | Unit test with a simulated clock | [Bug 310](bugs/aged-scheduled-keys-displace-stolen-key.md), fixed |
| K43: a change to the public keys of one SKI withdraws routes | Router test | [Bug 312](bugs/second-public-key-withdraws-routes.md), fixed |
| K27: a shared ROA passes a prefix removal | Unit test of the replicated state | [Bug 314](bugs/delayed-publication-keeps-shared-roa.md), fixed |
| A retired key that returns with another public key is not verified | Router test | Not shown: its routes became invalid, also when sent again |
| `require_bgpsec` keeps a retired route | Router test | It does, as `unsigned`, for 1.5 cycles, and rejects new and unsigned routes. Kept: the route arrived signed, and P2 forbids dropping it. |
| `route import` and `route export` drop large attributes silently | Router test, 3 to 65 kB | Not shown: 31.9 kB passed both, and the import counts larger entries with their cause. The export omits attributes above MRT's 65,535 bytes; that was not tried. |
| K46: `key report` is not compliant right after an emergency | 40 emergencies with `--wait`, three routers | Not shown for the finished one. Not tried at scale. `rollover status` still shows `done` before the ledger has it, as the manual says. |
| K36: one member's emergencies slow the others' | Continuous emergencies on one of three routers, 10-minute cycle | Another member's took up to 1.2 s instead of 0.7 s. Not changed. More than 16 at once were not tried. |
| K38: hedging multiplies slow requests | Unit test at the default cycle | It does: 2 attempts at 5 s and 5 at 14 s, without a failed call. Not changed, since [a longer delay](replaced-tests-review.md) exceeded the CA's timeouts. |
| K55: a forged UPDATE leaves no record | 1,584 forgeries on every link of the scenario topology | Three left no record, and none was used. Two were injected just before their session ended. One was built on another injection whose pCount of 0 hid the receiver's AS; a looped path is a withdrawal, which leaves no record without a route. The lab now avoids that, and `forgeries.json` tests it. The soak's own case cannot be traced any more. These runs also found [a needless fallback](bugs/refresh-limit-starts-fallback.md). |
| K14: a revoked member's key is never revoked | Only `TestEndedEnrolmentPublishesNoKeyBeforeItsCertificateIsWithdrawn` | It passes. No soak or power loss was tried. |
| A CA reload that timed out applies in part | Earlier | [Bug 152](bugs/timed-out-ca-reload-applies-in-part.md) |
| A ROA removal stays unpublished after a takeover | Earlier | [Bug 151](bugs/takeover-ignores-reloaded-roa-removal.md) |
| A collision drops retained routes | Earlier | [Bug 175](bugs/connection-collision-drops-retained-routes.md) |
| Turning `default_originate` off leaves a gap | Earlier | [Bug 178](bugs/default-originate-off-leaves-gap.md) |
| A cache on a slow link gets no snapshot | Earlier | [Bug 177](bugs/slow-link-starves-new-cache.md) |
| Early copies count as original disks | Earlier | [Bug 153](bugs/initial-copy-counts-as-original-disk.md) |
| A federation operator trusts a revoked member | Earlier | [Bug 154](bugs/federation-operator-trusts-revoked-member.md) |
| K28: an unsigned route in transit outlasts a revocation by a round trip | A router process, and a mock peer that sent such a route after the revocation and answered 0.5 s late | No bug. The router named the key 0.15 s after its cache withdrew it, and the route went 0.03 s after the answer, well within P4. |
| A restored router signs after its key's end in `key report` | A restore during a drain, with the CA down | [Bug 357](bugs/restored-router-signs-after-reported-end.md), open while the CA is down |
| Replicas validate differently during the trust anchor's key replacement | Unit test | Fixed as [bug 346](bugs/issuer-cache-ignores-rollover-record.md). |
| A member's revocation hides a pending `--suspected-at` | A run | [Bug 344](bugs/member-revocation-hides-pending-suspicion.md), open |
| A peer's routes under its own revoked key stay in use | A run | [Bug 355](bugs/peer-under-own-revoked-key-stays-in-use.md), open |
| A v0.2.0 CA ignores `key revoke` of a retired key | A run | [Bug 342](bugs/previous-ca-ignores-revocation-of-retired-key.md): the command now fails |
| An outage leaves a scheduled revocation's cause `unknown` | Unit test; 18 outages of processes did not show it | [Bug 358](bugs/outage-leaves-scheduled-cause-unknown.md) |
| A standby's change of a member's ASNs is lost | A test | [Bug 371](bugs/standby-list-change-is-lost.md), fixed |
| Further leads that were real | See each entry | Bugs [179](bugs/import-rule-removes-customer-community.md), [180](bugs/exported-blackhole-lacks-next-hop.md), [206](bugs/trust-update-starves-cache-on-slow-link.md), [212](bugs/restored-key-is-retired-after-later-emergency.md), [293](bugs/report-omits-policies-of-down-sessions.md), [294](bugs/emergency-revokes-standby-of-renamed-router.md), [313](bugs/changed-route-metrics-not-repaired.md) and [348](bugs/link-local-ibgp-uses-foreign-next-hop.md), fixed |
| A repeated rollover `id` starts a second one after a takeover with 65 or more routers | A CA in a test process | Real for scheduled requests, because the member record then has one finished rollover per router. With fewer routers it takes more rollovers. The CA now refuses a request if the ledger has an activation after its `position` whose rollover the CA lacks. A list of IDs in the record was rejected, since each step of a rollover rewrites that. A request without `position` can still start a second one. `TestRepeatedRequestStartsNothingAtACAThatLacksItsRollover` |
| A re-sign near 4,096 bytes changes whether a route is signed | Earlier | [Bug 435](bugs/rollover-downgrades-large-route.md), fixed. A compact or packed re-sign never decides it again. |
| A peer's requests for full UPDATEs have no rate limit | Router test | Real: 200 requests for one packed route got 196 signed answers in 0.1 s, past the limit on ROUTE-REFRESH. A first request is still answered at once, and repetitions once per second. `TestRepeatedUpdateRequestsCoalesce`, `TestRepeatedMemberRequestsCoalesce` |
| A ROA leaves the view briefly after a recovery that lost a CA key rollover | A running and a new validator at each position that they read; the member or the trust anchor returned late, or neither | Not shown: `TestEveryPositionHasTheROAAfterARecoveryThatLostACAKeyRollover`. The CA's own part was [bug 428](bugs/late-ca-withdraws-recovered-roas.md). A new validator lacks the member's router keys until that CA has published again. |
| K45: BFD beside a paused router | SIGSTOP beside BIRD | As the manual says: BFD stays up, the hold timer ends the session, and the route returns afterwards. `TestHoldTimerAndNotBFDDetectsAPausedRouter` |
| The dashboard is wrong with shared router names or standby CAs | Browser tests | Its history, holdouts and charts did not say which network's router they meant; fixed. A takeover showed each rollover once. |
| K16, K22, K39, K41: size, memory and delay at full scale; K19: another vendor's router | **Not tried** | |
| Documented limits: K9, K32 to K35, K40, K48 | **Not tried** | |
| Emergencies miss their deadline at a cycle of 3 s | Soak 9301 twice, 1,500 rollovers on two labs | Five violations in the first run. Four followed a loss of the leader in both labs within one second, which suggests a stall of their shared disk; that was not measured. The second run had no violation, and no fsync above 0.5 s. |
| Six emergencies of the [last soak of v0.3.0](final-checks.md) were late on busy cores | Seed 9301 at a cycle of 3 s: 503 rollovers and 50 faults, at a load average of 190 to 300 on 32 cores | Not shown; that is a twentieth of the soak. The two that were traced waited 2.5 s for a publication, and an emergency now has 2 or 3 Raft entries instead of 10 to 14. The deadline is 1.8 s plus the audit's allowance of 2 s, so a machine that is slow enough still misses it. |
| The replicas' tests exhaust 20,000 descriptors | `-test.parallel 16` on three cores | No leak was found. They are the sockets of the tests' proxies, two for each connection between replicas: at most 5,759 in a passing run, and over 9,000 on two cores. At a 5 s cycle, a real leader rose from 67 to a constant 154 while a follower was paused for two minutes, and returned to 61. |

## Outages in an emergency (K58)

The audit exempted every route under a key that an emergency had revoked. Such a route is now a violation if every router confirmed the drain and no
fault acted from the settle time before the emergency. That is the evidence on which a scheduled rollover is audited, so a slow machine only
turns `complete` into `stalled` or `timeout`.

The other allowances stay. Requiring a complete drain, or limiting an outage's length, would depend on the machine's speed. An emergency still
counts from its request, because the request log has no outcomes and a lost request can have had an effect.

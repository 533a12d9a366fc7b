# Open bug 72: a skipped router drops routes on its return

A model tester found it. A router that the drain skipped, and that returns over 1.5 cycles after the revocation, drops the routes that are not re-signed yet.

**Cause.** `retainedKeys.addKeys` counts the 1.5 cycles from the revocation.

**Attempt.** Counting them from the return of a router whose view was stale made the script pass. But the router then advertises those routes unsigned.
With a second router behind it, whose view was fresh throughout and which had dropped them on time, all 100 routes were in use there again from 2.6 to 3.8
cycles after the revocation. That breaks P4, which comes before P2, so the change was not kept.

| Other option | Why not |
|---|---|
| Withhold the routes from peers that name the key | Once the router has asked its own peer for them unsigned, it no longer knows their keys. |
| Withhold them from every BGPsec peer | Those peers still lose them, including one that was cut off too. |
| Let the drain wait for every cut-off router | A key must also be withdrawn while caches are partitioned. |

The expected-failure test is [its script](../../knownissues/scripts/skipped-router-drops-routes-on-return).

**Narrowed by the relay.** With one Pathseal peer that has a path to a cache, the router reports and the drain waits for it
([script](../../knownissues/scripts/stale-router-withholds-retired-key)). What is left needs a router without caches whose peers are all another vendor's or cut off.

**Why no fix exists there.** No message of such a router reaches the federation, so the CA cannot tell it from a dead one and must revoke in the end. Its peer's re-sign
can come later than any such bound. If the router returns in between, over two cycles after the revocation, it is reachable and holds only routes under the revoked key:
P4 forbids using them, and P2 dropping them. Taking them unsigned beforehand changes nothing, since they still depend on that key.

**From 1.5 to 2 cycles.** Let the router return at time T after the revocation, and advertise the route to a legacy peer, as P2 demands until the re-sign arrives. It can hang
at any moment, without notice. The peer then keeps the route for the hold time and 1.5 restart times (`MaxHoldTime`), which is 270 s with default timers. P4 holds for that peer only if the
route was withdrawn by 1,200 - 270 = 930 s. So from 930 s on, the same history continues either with a re-sign, where P2 forbids the withdrawal, or with a hang, where P4 demands it.
The 30 s from 900 to 930 s are for the withdrawal itself: the router first processes its received input and sweeps its table.
That half cycle used to cover the routers' clock errors as well, which no longer count ([the repository's clock](recovery-restarts-retirement.md)).

The argument needs a legacy peer of the router, or of a router downstream of it. A router cannot see the latter, and a longer period for some routers loses routes that are kept today:
a router that still prefers the retired route hides its valid alternative from a neighbour whose period has ended. So the period is the same everywhere.

**What the argument does not cover** is a group of routers with no legacy peer downstream. They could keep the route until shortly before two cycles as a last resort,
ranked below every other route and withheld from legacy peers. That is a second period, a rank and an export rule, for a re-sign that arrives 15 to 19 minutes after the revocation at a router
that had neither caches nor a relay.

**Attempt at that.** A prototype kept the key for 1.9 cycles. From 1.5 on it ranked the key's routes last, and withheld them from peers that get them unsigned, with the [export rule for long timers](long-hold-time-outlasts-retirement.md).
With a return at 1.55 cycles and re-signs at about 1.7, the router itself kept 100 of 100 routes, and none without the prototype. Its legacy peer lost all in both runs, so the script failed either way.
It was not kept. It leaves P4 a margin of 0.1 cycle at every router, which the wait for received input before a key's removal can use up alone. A period of 1.8 cycles would gain three minutes. That was not run against the audit and the scenarios, which assume 1.5.

# ASPA

**Problem.** With 35% of the routers signing, 4.5% of the best routes are signed. In a trial, a BIRD customer's unsigned route over an invented
adjacency replaced a signed one, because local preference precedes signedness, and nothing reported it.

## Where the state lives

| Option | Result |
|---|---|
| Store the state in the route's attributes | Export rules could match it. But a first ASPA turns `unknown` into `valid` for every route through that network, and each would be advertised and signed again. |
| Compute it at import, and keep only the policy's result (chosen) | No byte per route, and no UPDATE unless the result changes. `route show` computes it again. Export rules cannot match it; an import rule can add a community. |

## Revalidation

A change of the ASPAs is a generation, like one of the ROAs ([atomic-generations](atomic-generations.md)), so it needed one more predicate and no new mechanism.
The pass visits every route and imports again only those whose policy result differs. An index from ASN to prefixes would avoid the pass,
but would cost memory and time on each update of every router, and ASPAs change a few times a year for each network.

`bench ingest --only unsigned --aspas`, 950,000 routes and 80,000 ASPAs, alternately on eight cores of a machine with a load of about 70:

| Predicate | One change, until 9,100 withdrawals have arrived | All ASPAs at once |
|---|---|---|
| Verify each path under both tables | 0.59, 0.55, 0.42 s | 0.50, 0.44, 0.46 s |
| First test its ASNs against an 8 KiB bit filter of the changed customers (chosen) | 0.18, 0.16, 0.16 s | 0.55, 0.47, 0.54 s |

With the filter, an aged signed table withdrew 152,000 routes 0.49 s (BGPsec) and 0.28 s (packed) after one change, and 0.65 s and 0.39 s after all arrived (one run).

**A router without ASPAs** makes one call for each distinct path, of 2.4 to 2.5 ns, beside about 600 ns for each unsigned route. The commits before and after, alternately, under a load of 60 to 100:

| Workload | Before: median (range) | After | Memory |
|---|---|---|---|
| Unsigned, 950,000 routes, 25 runs | 0.582 s (0.461-0.727) | 0.591 s (0.483-0.780) | 57 MB both |
| Signed, 200,000 routes, 5 runs | 4.25 s (4.10-4.44) | 4.29 s (4.18-4.48) | 176 MB both |

## Saying so first

Only a network's own routers know its providers: routes through them come back as loops, so no table shows them. The CA therefore reads its routers'
peer lists when a change restricts, which v0.3.0's routers answer too. Holding the publication back until the routers agree would have covered
starts as well, but needs a flag in the log, a retry loop and a rule for dead routers. Instead a start submits only added providers.
The router's alarm `own_aspa_incomplete` covers the opposite order, a new session under an old list.

## Publication

ROAs are signed on a goroutine of their own, because there may be thousands. A member has one ASPA for each AS number, so it is signed within the
publication, for two RSA signatures. When a quota refuses it, the earlier version is withdrawn too: an outdated list rejects routes, and a missing one does not.

## Wrong first designs

- **ASPAs as a part of the view.** A router follows whichever cache is first at a new position. Beside a cache of v0.3.0, its ASPAs would have come and gone with every serial.
- **AS_SET is invalid,** as the draft says. That rejects the aggregates of networks that have published nothing, even at a router without any ASPA. Ignoring such paths
  would let a forger add a set. As one hop without an ASPA, the set gives the draft's result in five of its six examples; the sixth, a set at the origin, is `unknown`.
- **RTR version 2 for every cache.** Programs from 2023 accept version 2 with another ASPA PDU, which would have ended the session and with it the ROAs. The client then uses version 1.
  Every connection at first offered version 2, so such a cache, and one that answers in version 1, sent everything again after each reconnection. One that closes the
  connection without an Error Report, as RFC 8210 permits, was never used. The version now stays with the serial, and a Cache Reset starts the negotiation again. So does a
  connection that closes on the Serial Query: a restarted StayRTR often does only that, and a first version of this change repeated the query without end.
- **Every route from a route server goes upstream.** A server that also gives transit is on those paths, and its clients rejected them. The check before a change
  likewise skipped such a server, and the sessions of mutual transit.

## The planner

A forgery is one network's claim of another as its neighbour. The model spreads it without a competing route, which is the case of a more-specific prefix, and uses
the routers' own verification. For `norrland`, 2,000 sampled forgeries give 32% stopped with the signing networks' ASPAs, 44% after 100 more routers sign, and 96% if all networks publish.
So publishing matters far more than verifying, and a member without a signing router gains from it.

## Figures (moved from the manual)

`bench ingest --only unsigned --aspas` gives a router 950,000 routes and 80,000 ASPAs. These are three runs on eight cores of a shared AMD EPYC:

| Case | Time |
|---|---|
| The table arrives, and each path is verified | 0.82-0.87 s of CPU time |
| All ASPAs arrive at a router that has the table | 0.47-0.55 s |
| One ASPA changes, and 9,100 routes are withdrawn | 0.16-0.18 s |

A router without ASPAs spends 2.5 ns on each distinct path, which the benchmark cannot measure.

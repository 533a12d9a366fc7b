# Bug 26: one member's silent routers held every drain

A model tester found it. A member enrolled four routers that did not run, beside the federation's three, and another member's drain had no deadline.

**Cause.** A silent majority was taken for a fault of the reporting path, and counted by routers, which one member can enrol up to 1,024 of.
The majority that must answer before a drain's timeout had the same mistake.

**Fix.** The evidence counts networks too. A drain waits without a limit only if most routers are silent both in total and in most networks,
and its timeout runs once half of the routers or of the networks answer.

| Option | Result |
|---|---|
| Count only routers that have ever reported | Rejected: a new leader knows none, and a member's routers can report once. |
| Count only networks | Rejected: a few dead one-router members would hold a small federation that they did not hold before. |

**Test.** `TestRoutersOfOneNetworkAreNoMajority`.

**Cost.** Three optional fields in the evidence; with a leader of an earlier release, routers alone count. When the caches of one large member fail, its
routers are skipped like any minority's.

# What the bug fixes cost in a storm

`bench storm --seed 11` in each format, three runs of 8d20c4c alternating with b8fc1ff, on an idle 32-core AMD EPYC without AVX-512 IFMA.
Every audit passed. The fixes were not measured one by one.

| | 8d20c4c | b8fc1ff |
|---|---|---|
| Packed: re-sign, s | 0.79, 0.82, 0.72 | 0.86, 0.86, 0.84 |
| CPU time, s | 17.5, 18.5, 16.8 | 19.4, 19.1, 18.4 |
| p99 of other updates, ms | 40, 34, 20 | 33, 35, 29 |
| BGPsec: re-sign, s | 10.6, 10.8, 10.3 | 14.2, 10.6, 10.5 |
| CPU time, s | 249, 245, 244 | 286, 249, 246 |
| p99 of other updates, ms | 23, 21, 19 | 31, 22, 22 |
| Both commands from start to end, s | 121, 122, 117 | 207, 197, 195 |

A packed storm takes about 8% longer. In the first run of b8fc1ff the virtual CPUs waited 160 s for their host, against at most 20 s in the others.

The commands take longer because a lab counts as converged only once the routes that stand in for iBGP withdrawals
([bug 63](bugs/full-mesh-loses-routes-when-signing-resumes.md)) have expired. With 20,000 prefixes, each wait for convergence grew by about 7 s, during which
all best routes were already selected. That cause is inferred from the period and from the routers' queue counts.

## At 2bdbb0d

The same method, in the packed format only. Every audit passed. The first run of each commit waited for its host.

| | 8d20c4c | 2bdbb0d |
|---|---|---|
| Re-sign, s | 0.89, 0.87, 0.75 | 0.94, 0.95, 0.91 |
| CPU time, s | 17.8, 18.9, 16.7 | 20.6, 20.6, 20.4 |
| p99 of other updates, ms | 46, 28, 25 | 42, 32, 37 |

Model testers measured three costs of emergencies that overlap other rollovers, in small labs on shared cores. The runs with 1,700 routers were not repeated.

| Fix | Effect | Before | After |
|---|---|---|---|
| Bug 440 | An emergency's revocation during a storm of 400,000 routes, s | 1.6 to 1.7 | 2.3 to 2.6 |
| Bug 453 | UPDATEs per prefix of five rollovers that start during an emergency's pause | 1.0 to 1.2 | 2.4 to 3.4 |
| Bug 458 | An emergency beside a router that resumes signing 40,000 routes to a slow peer, s | 4.4 | 27.5 |

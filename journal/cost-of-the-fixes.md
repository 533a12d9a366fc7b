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
([bug 63](bug-full-mesh-loses-routes-when-signing-resumes.md)) have expired. With 20,000 prefixes, each wait for convergence grew by about 7 s, during which
all best routes were already selected. That cause is inferred from the period and from the routers' queue counts.

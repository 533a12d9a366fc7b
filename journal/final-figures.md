# The figures of the release after v0.3.0

[The manual](../docs/performance.md) has the figures. This entry says which code each is of, and why targets stay missed. [figures-v0.3.0](figures-v0.3.0.md) has the earlier ones.

## Runs

| Figures | Commit | Seeds |
|---|---|---|
| `bench failures`; `--kill-router` | cfd76877 | 55001 to 55004; 55011 to 55013 |
| The other storms, customers; peers | 24494dbe | 54001 to 54043; 53030 to 53032 |
| Memory; route server; `--merged` (the Xeon) | 24494dbe | 52001 to 52023 |
| Ingest, hosted CAs, cryptography, and the benchmarks in `interop` | That commit's changes to the table and the benchmarks, on main of 20 minutes earlier | 53001 to 53042 |

- cfd76877 had the audit's matching of late UPDATEs, which 3dc3530d removed as less strict. The other storms, and the earlier runs of `bench failures`, passed without it.
- `bench failures` has two seeds of each kind, not three. Before the last fix of the drain (3856b91a, seeds 51001 to 51004), the medians were 0.24 to 0.73 s, and the p99 1.6 to 119 s without BFD and 1.9 to 4.7 s with it.
- The virtual cores waited 1,900 s for the host during the 450 s of the storms with sets of one and BGPsec, and 340 s during those with sets of six. The idle p99 reached 67 ms. They were not repeated.
- Two of the first three runs of `bench peers` ended without a result, and their messages were not kept. The same three seeds then passed on two machines.
- v0.3.0's memory was measured after all runs of the candidate, with its own `lab` commands.
- Nothing was repeated on several hosts, and no storm with IFMA.

## Missed targets

| Target | Result | Profile and attempts | Roofline |
|---|---|---|---|
| Re-sign time 0.33, CPU time 0.3 | 0.37 to 0.39 and 0.31 to 0.33 with batch signatures; about 0.6 without | [resign-by-record](resign-by-record.md). A third of the CPU time is the ordinary updates. | 2.1 CPU s for the storm alone, against about 4.5 |
| Small sets 0.3 | 0.23 to 0.47 with batch signatures; 0.6 to 1.4 without | [batch-signatures](batch-signatures.md). Without them, each attestation needs ECDSA. | Hashing alone takes 0.7 CPU s with sets of six, against 7.8 |
| Update p99 10 ms above idle | 14 to 21 ms | [update-priority](update-priority.md) | The idle p99 |
| Ordinary updates 0.5; one unsigned update as cheap as BIRD's | 0.59 to 0.68; 1.4 times | [update-path](update-path.md). Not worked on again. | System calls and ECDSA are 47% of the former; the kernel's part of the latter is 0.6 of BIRD's total |
| `--kill-router` p99 0.5 | 0.74 to 0.84 | [update-path](update-path.md#a-killed-router). Not worked on again: the rest needs advertisements before the table is complete, which can lose routes. | 1.3 s against 2.2 |
| Aged RSS 0.5 | 0.50 to 0.53 | [router-memory](router-memory.md) | 86 MB against 102 |
| The customers' first load in 0.25 of the bytes | 0.2 only from a provider that merges attestations | A transit router cannot merge an earlier hop's. | 5.7 GB |
| A flood delays no other hosted member | 0.25 s | [hosted-cas](hosted-cas.md#2500-members) | |

## Regressions that remain

**The customers' first load** takes 14 to 25% more CPU time than v0.3.0's with default settings, and 5 to 45% longer in either setting. The host was busy, and the difference was found too late to fix.
Three smaller pairs with IFMA (200,000 prefixes, 100 customers) gave +16%, +3% and -1%. In the last two, the largest new item is `attestationStore.load`, which decodes the compact stored
attestations, with 1.7% of the samples. `treeEncoder.ExpectLeaves`, `pool.ExtendSlice` and `extendAttestations` have 0.4 to 0.6% each. That does not explain the whole.

**Unsigned ingest** took 0.70, 0.67, 0.66, 0.63 and 0.67 CPU seconds against v0.3.0's 0.63, 0.60, 0.62, 0.64 and 0.55, and 3 bytes more per route. That router uses no ASPA, route server, multipath or BMP,
so 10% is the upper bound of what those cost a router that does not use them. The profile does not point at them: the increase is spread over parsing, import, the table and encoding,
and no function grew by over 0.8% of the whole. Path keys were added to the same path in this release. The two were not timed separately.

**Standard BGPsec ingest** takes 4 to 13% more CPU time on an aged table, beside other benchmarks, and signed routes 3 to 8% more RSS just after the load. Neither was profiled.

**The RSS after a storm** rose by 9% with re-signs by record, and is still 0.68 of v0.3.0's. A smaller garbage allowance during bursts did not lower it ([update-priority](update-priority.md)).

## Batch signatures stay off by default

They leave half of a storm's CPU time, a third with small sets and a ninth with 300 customers, and cost nothing in update delay or memory. But a router of v0.3.0 anywhere downstream gets such routes
unsigned, and a live upgrade must lose no signed route. They can become the default in the first release that need not be upgraded from v0.3.0.

## The cost of unused border features

Unsigned ingest, as the mean of the seeds 63001 to 63003, in seven alternating runs on an idle machine: a median of 0.606 CPU seconds (0.576 to 0.634) at 0259c627, before ASPA,
the route server, multipath and BMP, and 0.626 (0.588 to 0.686) at 43680f26. That is 3% more, within the earlier commit's range.

# Batch signatures

## Problem

Packed signatures depend on large origins. With six prefixes per set, a storm of v0.3.0 takes as long as in standard BGPsec, and ECDSA is 60% of its CPU time.

## Design

A router signs the root of a salted Merkle tree of up to 32 attestations. [The manual](../docs/packed.md#batch-signatures) has the bytes per attestation, and
[the specification](../docs/packed-format.md) the format.

| Question | Chosen | Why |
|---|---|---|
| Proof size after filtering | A message has each tree once, with only the nodes that its leaves need. | A whole tree is smaller than plain signatures. A lone leaf is three times as large. |
| Node length | 16 bytes, with the tree's random seed and the node's number in each input | A forgery then needs a second preimage of one node. |
| Single updates | They keep plain signatures, as does any batch of under 16 attestations. | Each would need a whole proof at every later hop. |
| The default | Off | A transit router cannot convert an earlier hop's leaf, so a v0.3.0 router would get those routes unsigned during an upgrade. |

The root's input has the target separately, which later allowed [one tree and buffer for peers with equal exports](resign-by-record.md).

## Proof size after filtering

`BenchmarkForwardFilteredLeaves` forwards a random share of full trees through the real encoder. A plain signature has 64 bytes.

| Share forwarded | 1 | 3/4 | 1/2 | 1/4 | 1/8 | 1/16 | 1/200 |
|---|---|---|---|---|---|---|---|
| Bytes per attestation | 38 | 43 | 52 | 70 | 94 | 126 | 192 |

Bytes break even near a share of 0.3. By calculation, a path of four hops that each forward an independent half averages 63 bytes per hop,
so it gains nothing, and stronger filtering loses. The `storm` preset filters little: its routers have 1.13 routes per prefix.
The bytes below are therefore a favourable case. A heavily multihomed lab was not measured.

A stored leaf is 40 bytes smaller than a plain attestation, but keeps its whole received tree, up to about 720 bytes. By calculation, memory
breaks even when half of a tree's leaves are live. Stored trees are not pruned, and memory after many different rollovers was not measured.

## Storms

32 idle cores without IFMA, aged tables, 1,000 updates a second, seed 7701 in every run, the builds in turn. "Off" and "on" are one build, from before
the later work on re-signs, so their difference is this change's own gain. Every audit passed.

| Workload | Measure | v0.3.0 | Off | On |
|---|---|---|---|---|
| 200,000 prefixes | Re-sign, s | 0.34, 0.35, 0.31 | 0.32, 0.28, 0.31 | 0.22, 0.21, 0.23 |
| | CPU, s | 6.7, 6.8, 6.5 | 6.2, 5.7, 6.0 | 3.9, 3.7, 4.0 |
| | Received, MB | 26.5, 26.5, 26.4 | 26.4, 25.8, 26.2 | 19.7, 19.5, 19.6 |
| | Verifications, thousands | 259, 261, 256 | 260, 254, 256 | 45, 43, 43 |
| | RSS of all routers, GB | 2.27, 2.27, 2.24 | 1.76, 1.77, 1.75 | 1.77, 1.76, 1.78 |
| 60,000 prefixes, sets of 6 | Re-sign, s | 0.69, 0.99, 0.85 | 0.74, 0.83, 0.74 | 0.41, 0.43, 0.39 |
| | CPU, s | 15.5, 19.2, 18.1 | 15.8, 16.8, 15.7 | 7.9, 8.0, 7.4 |
| | Received, MB | 89, 93, 91 | 90, 91, 90 | 62, 61, 60 |
| | Verifications, thousands | 1,064, 1,099, 1,081 | 1,074, 1,080, 1,072 | 105, 101, 95 |
| | RSS of all routers, GB | 2.02, 1.98, 1.99 | 1.95, 1.92, 1.90 | 1.71, 1.73, 1.71 |

The change alone leaves 0.64 to 0.67 of the CPU time, and 0.47 to 0.50 with sets of six. The targets, 0.33 and 0.3 of v0.3.0, are missed.
The CPU time includes the ordinary updates, whose signatures stay plain.

Sets of one and `bench customers` have no result with the setting on: each series reached its timeout first. Full tables and standard BGPsec were not timed.
The first load of `bench customers` cannot reach its target this way, because its feeder sends plain signatures.

The full table was timed later, on three seeds: 0.80, 0.74 and 0.61 s at 99894d70 against v0.3.0's 1.73, 1.06 and 0.87, and 15, 15 and 13 CPU seconds against 29, 24 and 20.
The RSS was 2.93 GB against 4.56, and the update p99 27 to 33 ms above idle.

## Distance to the roofline

One pair on a busy machine with IFMA: 100,000 prefixes in sets of six, 10 updates a second. CPU time fell from 7.5 to 6.2 s, so with IFMA the gain is
much smaller. Verifications fell from 1,532,000 to 64,000. Hashing alone would take about 0.7 s.

| Share of the profile | Before | After |
|---|---|---|
| ECDSA verification | 37% | 5% |
| Hashing the attestations | 3% | 4% |
| Hashing inner nodes | | 9% |
| Garbage collection | 3% | 10% |
| Commit | 9% | 16% |
| Dequeue | 10% | 14% |

Half of the inner nodes' time went into the transition log's proofs. A tree now keeps nodes 4 to 7, so that a proof takes 5 hashes instead of 26.
That change was not timed by itself.

Three further pairs with IFMA, in turn, on 50,000 fresh prefixes in sets of six (seeds 3301 to 3303), took 2.39, 2.28 and 2.33 CPU s without the setting, and 1.87, 1.74 and 1.62 with it.

## Rejected without a prototype

| Option | Why |
|---|---|
| A signed list of all leaf hashes | It cannot be pruned: a lone leaf would need about 600 bytes. |
| Turning the setting on automatically when no old router is reachable | An old router that restarts or joins would find leaves that nobody can convert. |

## Next steps

[resign-by-record](resign-by-record.md) has the other workloads, the hashing by level and the shared trees. Bytes and memory in a multihomed lab after many rollovers
are still not measured, and stored trees with few live leaves are not pruned.

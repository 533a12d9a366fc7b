# Packed signatures

## Problem

A storm in standard BGPsec is 18.7 million re-signed routes, each with its own signatures. On 32 cores with IFMA, v0.2.0
took 5.18 s and 122 CPU seconds for the worst key of an aged table, and its routers read 4.2 GB.

## Departures from the starting design

| Design | Built | Why |
|---|---|---|
| A session carries a set once, and limits its unreferenced sets and attestations | No dictionary. The receiver keeps a set while a route is on it. The sender refers to it if another member is unchanged at the peer, and otherwise defines it again. | A dictionary needs eviction on both sides, and 4,000 entries for each of 300 customers. A wrong guess costs one request. A set whose members all change path at once travels again, at plain BGP's 4 bytes a prefix. |
| A re-sign names what changed | It names its whole path, once per message | It can then be verified without reading the table, and needs no tag against a stale base. Paths are under 3% of the bytes, by calculation. |
| A route is one interned (set, attestations) ID and a position | A group that is not interned, and a position in the byte that held the reject reason | Groups are created together with their routes, so a lookup would almost never hit. |
| The first signer's sets | One assignment per distinct export filter, made when routes are dequeued | Sets in the table would have to be regrouped for every session whenever one peer's filter changes. This way a set never names a prefix that the session's filter denies. |
| Regroup above twice the needed sets | The same, two seconds later, and only the sets that are at most half full | Otherwise a small network regroups after every few changes. |

A new attestation with the same keys and set is stored and not forwarded, because no attestation covers another. So a
graceful restart or a ROUTE-REFRESH starts no storm downstream. `max_set_size` is a setting, because the benchmarks need it and
it is the only way to hide a set's members.

Attributes travel as the body of an UPDATE for the default route. That reuses the parser and RFC 7606's error handling, for 5 bytes per path.

## Each change by itself

One 32-core Zen 5 guest with IFMA, seed 8201, 950,000 prefixes, aged. Each row is one lab with several rollovers in a row,
so the first finds the aged table. The host's speed varied: the churn alone took 7.3 to 10.1 cores for the same work, and
differences below 30% between rows mean little.

| Build | First rollover, s / CPU s | Later ones, s / CPU s | Update p99, ms (idle 2 to 6) | Churn alone, cores |
|---|---|---|---|---|
| v0.2.0, BGPsec | 5.18 / 121.6 | | 75 | 8.0 |
| First complete version | 1.59 / 29.9 | 1.21-1.29 / 23.1-24.2 | 39 | 9.3 |
| Groups change in place; single-prefix attestations are not interned; prefetch passes | 1.05 / 21.2 | 0.93-1.17 / 18.1-21.7 | 21 | 7.4 |
| Re-signed attestations are not interned; keys are counted once per batch | 1.17 / 22.0 | 0.90-1.08 / 17.8-20.7 | 24 | 8.8 |
| Batches weighed by set: 16,000 routes | 1.04 / 17.4 | 0.72-1.08 / 13.0-17.1 | 98 | 10.1 |
| The same with 8,000 routes | 0.72 / 13.9 | 0.66-0.69 / 12.2-13.2 | 49 | 8.1 |
| Workers wait for their sender outside the transaction | 0.74 / 14.6 | 0.67-0.75 / 13.1-13.9 | 36 | 8.2 |
| Commits of 3,000 routes (kept) | 1.01 / 19.4 | 0.90-1.03 / 17.0-18.2 | 27 | 10.1 |
| The same with `GOMAXPROCS=6` | 0.79 / 15.1 | 0.62-0.74 / 12.6-13.8 | 22 | 7.3 |
| Batches of 4,000 routes (lost: no faster, more wake-ups) | 1.01 / 20.0 | 0.96-1.07 / 18.3-20.1 | 19 | 9.6 |

With 10 updates a second in place of 1,000, the third and fourth rows took 0.80 / 15.7 and 0.83 / 15.0 first, and
0.70-0.77 / 13.5-14.5 and 0.60-0.71 / 12.5-13.4 later. Not interning single-prefix attestations also took the routers' RSS from 5.6 to 5.0 GB.
The variants that lost differed only in constants, and were not committed.

## Wrong guesses

- That an aged session has 23,000 groups. It has about 20,000 (set, path) pairs, but single changes leave about 200,000
  groups, and a rollover merges only the hops from the rolled one on. Copying each and removing its attestations from a hash
  index took a quarter of the profile.
- That each group costs a signature. Weighing batches so made them 2,200 routes, with 90 verifications each.
- That the p99 came from long transactions. Up to 32 workers waited for one sender's mutex while each held the read lock, so a
  writer waited for all of them.
- That postponement can be skipped while one key retires. A test showed the router's own switch arriving before its probe.

## Distance to the roofline

A storm is 340,000 records, 800,000 verifications and about 100 MB. At the best rates of `bench crypto` that is 1.4 CPU seconds
of cryptography; a pass over 18.7 million routes in and out, at the model's 27 ns, is 1.0 more. The profile of the fourth row
without churn, per storm:

| Part | CPU s | Per route, ns |
|---|---|---|
| Dequeue: finding set members, export policy, items | 1.9 | 104 |
| Commit | 1.6 | 84 |
| Verification | 1.4 | 75 |
| Signing and encoding | 0.5 | 25 |
| Runtime and system calls that the profile attributes | 3.1 | 166 |
| Kernel time that it does not attribute | 4.2 | 225 |

With churn, a system-wide profile had the machine 39% idle, 21% in the kernel (mostly wake-ups) and 40% in Pathseal. The
ordinary updates alone take 7 to 10 cores in either format, about 250 µs for each one received, which is 5 to 7 CPU seconds of a storm. The target of
1/20, 6 CPU seconds, is therefore out of reach without a cheaper path for single updates. The re-sign time is set by the
busiest router's table lock.

Not tried:

- Sending an ordinary update from the goroutine that committed it, with one signing batch for all peers.
- A shared head for all groups of one (set, path), so that a re-sign changes one record and visits no route.
- Merging single-prefix attestations in the background, which would also halve an aged table's memory.
- Verifying an attestation once when several records of a message repeat it.

## After the tuning

[Fan-out](packed-fan-out.md), [the table](packed-table.md), [single updates](single-updates.md) and [the control path](control-path-at-scale.md)
have the work on those ideas, with profiles and rooflines. Together, on three machines of 8 cores with IFMA, a full aged table and 10 updates a second:

| Commit | Re-sign s | CPU s | Stored signatures before the storm, millions | Prefix sets, thousands |
|---|---|---|---|---|
| e418af9 | 1.95, 2.07, 1.71 | 13.1, 13.2, 11.2 | 15.6, 13.7, 14.5 | 125, 98, 109 |
| 0c38544 | 1.30, 0.94, 1.26 | 8.6, 6.3, 7.5 | 15.2, 13.4, 14.0 | 104, 96, 94 |

The later table has 3% fewer signatures. Sets that outlive a policy edit and the shorter rounds of ageing can both cause that; they were not separated.

Series that the manual does not list:

| Commit and machine | Result |
|---|---|
| b5d85d5, 32 cores without IFMA, the first run on a busy host | Re-sign 1.03, 0.71, 0.84 s; CPU 21, 16, 19 s; p99 above idle 34, 19, 16 ms |
| f1a33c1, 32 cores without IFMA | Re-sign 0.90, 0.76, 0.95 s against v0.2.0's 11.2, 10.7, 11.2; CPU 20, 17, 21 s; p99 above idle 23, 17, 22 ms |
| The same, without a run of v0.2.0 | `--kill-router` 3.4, 3.3, 4.6 s; 300 customers 3.5, 3.9, 4.1 s |
| ddb2da2, 8 cores with IFMA: signed ingest | 57, 68, 61 thousand routes per CPU second, against v0.2.0's 62, 67, 74 |
| The same: longest pause of `bench peers` | 40, 22, 22 ms, against 106, 47, 96 |

Signed ingest was thus slower than v0.2.0's in five of six pairs, by 3 to 18%. The cause was not isolated; the table's indexes no longer use huge pages.

## The rules in full (moved from the manual)

- **Sets.** The first signer groups the prefixes that it exports alike into sorted sets of one family. Prefixes with
  different attributes or prepend counts, or on which the export filters decide differently, are in different sets.
- **Attestations.** Each hop signs the set's hash, a bitmap of the members that it announces, the path so far with
  its SKIs, and the next network. It covers no other signature.
- **A change to one prefix** costs one signature per hop, as in BGPsec. A transit hop's attestation also selects the other members
  that it announces on that path, so the receiver keeps one for all of them. At the first signer the prefix moves to a new set.
  Two seconds after it has over twice the sets that it needs, the router merges those that are at most half full.
- **A rollover** makes one attestation per set, path and target at the router and at each signer downstream.
  Only the changed hops are sent and verified.
- **Storage.** A route refers to a group: a path, a set, and one attestation per hop. Routes share their sets and attestations,
  which are freed with their last route. A member without a route has no entry in the table.

| Share of a tree's attestations that a router forwards | All | 1/2 | 1/4 | 1/8 | One |
|---|---|---|---|---|---|
| Bytes per attestation on the wire; 64 with its own signature | 38 | 52 | 70 | 94 | 204 |

| What | Limit |
|---|---|
| Sets and attestations that no route refers to | None are kept. A session has at most 128 batches in verification, each with at most 256 KiB of sets, and the trees of one read of that size. |
| What one route keeps in memory | One set of at most 5.4 KB, and one attestation of 104 bytes per hop. With a batch signature that is 64 bytes and a tree of at most 720, which up to 32 attestations share. |
| `max_prefixes`, batches and the send window | They count routes, not bytes. |
| Verifications for re-signs of routes that are not valid | 43,008 per batch, or per 16,384 such routes of a larger one; further routes are requested again. |
| Requests for a missing set | 16,384 unsent per session, after which one ROUTE-REFRESH replaces them |
| Other attributes of a packed route | 48 KiB; a larger route is sent unsigned |

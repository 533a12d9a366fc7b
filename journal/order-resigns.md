# The re-signs of a federation-wide order

## Problem

At full size the routers switched 29 to 38 s after the order, and the last re-sign arrived after 55 to 59 s, with the hosts 44% busy.

## What the profiles showed

A model of the preset's routing, with one re-sign for each received route, gives a router of the large island 78,000 verifications and a million routes. In a lab of 150 routers it matched
the routes to 0.1%, and was a fifth below the verifications. By that model the profiled routers spent 11 µs on each necessary verification and 7 µs on each necessary signature, against
3 to 4 µs and 1 µs on a machine of the same kind. Allowing for slower cores, they did each two to three times. **That is inferred:** the run kept no counters.

The postponement learnt the retiring keys from the probes. A key's probe starts after its switch, and passes the leader and two paced caches. The re-signs pass only routers.
Until the probes arrived, each switch sent all routes through its router down the whole tree.

**Two wrong guesses.**

- *Routes wait for the postponement's limit of 30 s.* With the timeout of 3,134 keys, no postponed route was left in the last 11 s before the limit, even on starved routers.
- *Core routers are a serial bottleneck.* The router of the worst key spent 2.2 CPU s on all re-signs, and a stub with four sessions 4.4 s.

## Decision

An order starts by revoking the standby keys. A router that sees a network lose a key that it has sent to no peer notes that network's keys in use, its own included. With eight such keys,
the next re-sign or its own switch starts the postponement for all of them. The note lasts a minute, and the revocation of a sent key deletes it.

| Option | Why not |
|---|---|
| Start the probes at the stage | Every router would answer thousands of probes for longer. |
| Tell routers of the order | A new message on three hops, and the order does not say which CAs are running. |
| Infer it from many new keys in the view | The standby keys that follow an order look the same. |
| Infer it from many re-signs | A hundred scheduled rollovers look the same, and would wait for keys that stay. |
| Remember verified signatures across batches | By the model it saves 18% of the verifications, and 12% in the lab, for several MB and a hash of each signature. |

**Price.** A key that is expected but does not switch holds the routes through it for up to 30 s, and with them the drain of the other keys on their paths. An emergency during an order's first
minute waits for its probe at each router, as it did once the order's probes had arrived.

## Gain

`bench timeline --fresh --jobs order` at `--scale 0.025` with 150,000 prefixes, in turn with the same build without the prediction. Both were patched to resemble the full size:
probes reach the postponement 4 s late, each switch is delayed by up to 4 s, and the timeout is that of 3,134 keys. The model's least number of routes is 9.03 million.

| All 76 routers of the island | With | Without |
|---|---|---|
| Verifications, thousands | 221, 225, 220 | 485, 526, 475 |
| Received re-signs, thousands | 58, 60, 58 | 171, 191, 170 |
| Their routes, millions | 9.04, 9.30, 9.04 | 27.4, 30.9, 27.2 |
| Seconds from the last switch to the last re-sign | 1.1, 3.8, 6.0 | 3.1, 1.8, 7.5 |

The times show only the machine's other load: this lab's re-signs need a few CPU seconds.

## The tables of rarely used keys

By the model, most of a router's 3,000 new keys verify about ten signatures. Their first table now has eight windows instead of four, which halves the doublings, and the windows of each pass are summed
with affine additions. That costs 2 KiB more for each key. The next table saves only 1 µs for each use, and now follows after 100 uses instead of 16.

The figures are CPU µs for each of 76,800 signatures under 3,000 new keys, with the builds, as the best of seven runs on a loaded machine. Key `k` has a share of (offset + `k`)^-1.1.

| Offset, batch length | Before | The threshold alone | The windows alone | Both |
|---|---|---|---|---|
| 2, 512 | 2.96 | 2.97 | 2.94 | 2.50 |
| 20, 512 | 4.01 | 3.56 | 3.29 | 2.59 |
| 2, 64 | 4.36 | 3.68 | 3.39 | 3.04 |

Thresholds from 48 to 200 were within the noise. One signature under a first table takes 27 µs instead of 41.

## Garbage that was not the order's

The heap profiles showed 60 MB for each router in the map of prefixes that overtake deferred batches. That came from the first table transfer, whose unsigned routes fill it hundreds of times.
With a pool of such maps, the 120 routers of a lab with 300,000 prefixes allocated 43 MB there instead of 208, of 2.7 GB in all, in one run each.

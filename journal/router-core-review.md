# Model review of the router core and its new messages

A model that wrote none of the code read `rib`, `ingress`, `egress`, `drain`, `fallback`, the compact re-sign and
the window markers at 97d66dd, and their changes up to ee4d5c2. It looked for an unverified or revoked path in use,
a lost or misordered route, a gate that opens early, and unbounded work or memory. The fixes are the reviewer's own.

| Finding | Before | Fix | Test |
|---|---|---|---|
| A transit router answered a probe with zero while its re-signs were queued. Pausing them for an emergency widens that to 0.05 cycle, and a peer that sends no reports cannot hold the gate. | 0 of 10 replacements sent at the answer | No answer until they are dequeued and consumed | `TestScheduledDrainWaitsForQueuedResigns` |
| Mismatched re-signs of one prefix took one attempt each. The next view waits for such a batch. | 8,001 transactions and 2 s for 0.8 MB | One second attempt, then a request for UPDATEs | `TestRepeatedMismatchTakesBoundedTransactions` |
| Each group of a re-sign copied the stored attributes. | 1,029 MiB for 0.8 MB | At most 2 MiB per attempt | `TestResignsOfLargeAttributesTakeBoundedMemory` |
| Each pass of the fallback listed every key of a peer within one transaction. | 1.0-1.3 s for 50,000 pending routes of 40 unknown keys each | A set of pending keys per peer, read up to a limit: 5-6 ms | `TestRejectedKeysFollowTheSourcesPendingAndInvalidRoutes` |
| Closing a session read its buffer pointer without synchronization. | `make race` failed in `bgp`. | An atomic flag | `make race` |

Queued re-signs are reported as no answer, not as dependent routes: a peer that reads slowly could otherwise
hold a gate for 144 cycles. The queue is not kept by key, so a scheduled gate also waits for other keys' re-signs.
The cost of that during concurrent rollovers was not measured.

No way to use an unverified or revoked path was found. A skipped hop always equals one of a valid stored route,
a commit checks that its keys are still in the view, and a re-sign is stored only over a route with equal attributes.

## Tests

The parsers had fuzz targets, but the completion of a re-sign from the table and the window had none, and no
session test held a barrier behind deferred input. `FuzzProcessResigns`, whose oracle is `crypto/ecdsa`,
`FuzzDeliveryWindow` and two marker tests were added. Seven targets ran for 20 s each without a failure: 19,312 inputs
for `FuzzProcessResigns`, and 273,000 to 433,000 for the others. At ee4d5c2 the short tests of the router, CA,
repository, report, BGP and dashboard packages pass under the race detector.

## Read, but not reproduced or changed

- Withdrawals and real changes that are still queued do not hold a drain gate.
- A peer with compact re-signs can have 128 batches of a few megabytes each in progress.
- When a key arrives, the extra time of outdated predecessors ends before their successors are revalidated.

## Afterwards

The expiry of predecessors is now suspended from the arrival of a key until its pending routes are revalidated. The loss was found
by reading and never reproduced; a unit test covers the suspension.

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

Not built: one tree and buffer for peers with equal exports. The root's input has the target separately, which would allow it.

# One inverted bit made a replica serve an empty repository

Bug 10. A model tester found it. Another bit caused a panic that did not name the file.

## Cause

The metadata record of `replica.db` had no checksum, and a damaged field name decoded as an absent field.

## Fix

The record has a CRC-32, and an unknown field or a missing bucket is refused. The checksum is a field of the record: under a key of its own,
it would be outdated after a write by an earlier release. A record of an earlier release gets it at its first write. Damage that makes bbolt
fall back to its previous transaction gives an old disk, which the start of a replica already allows for.

## Tests

`TestInvertedBitInMetadataIsRefusedOrHarmless` failed before the fix. The script `corrupt-metadata-is-served` passes.

## Cost

One optional field in format version 1, which earlier releases ignore.

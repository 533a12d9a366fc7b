# A crash of the source of a recovery stopped the service

Bug 2. A model tester found it. The source crashed between its election and the copy, and all replicas then reported four lost disks.

## Cause

The leader's first, empty entry ended the epoch's first start. After that, every replica that had not yet served counted as a lost disk.

## Fix

A replica does not state its entries in a poll until one is committed or is a command. A replica that takes part in the first start counts
as intact, since the epoch has acknowledged nothing that it could have lost.

The first attempt had a hole that the simulation found: after the loss of the source, intact replicas with empty logs elected a leader. A
cold start now also needs one replica with the snapshot.

## Tests

`TestNewEpochServesAfterCrashOfSource` and `TestNewEpochServesAfterCrashOfEveryReplica` failed before the fix. The script
`source-crash-after-recovery-stops-service` passes.

## Cost

None. Messages keep their format.

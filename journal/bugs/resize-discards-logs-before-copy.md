# One failed disk during a resize emptied the repository

Bug 1. A model tester found it. The disk on which `repo recover` had run failed during the first start, and all seven replicas ended up
empty.

## Cause

`adoptLineage` wrote a blank disk as soon as the logs were compared, before the snapshot of the new epoch had arrived.

## Fix

A replica joins the new epoch in memory only. The write that stores the snapshot replaces the old log in one transaction. Until then, the
old disk records only the new term, and a cold start takes the highest term of any epoch, so no replica votes twice in a term.

Options not built: a copy of the old directory, which `repo status`, `repo recover` and the comparison of logs would all have had to learn
to read; and no write at all before the snapshot, which lets a majority forget its votes.

## Tests

`TestNewEpochSurvivesLossOfSourceDisk` wipes the source at each of 40 ticks, in a recovery and a resize, with intact, blank and copied
disks. An earlier version failed before the fix, but could also choose a blank disk to recover from, which `repo recover` refuses. The
simulator's invariant now looks up the epoch of a replica's disk, since that is the epoch of its state. The script
`resize-discards-logs-before-copy` passes, also with `--crash`.

## Cost

A replica needs space for both snapshots during the copy. After the loss of the source, the operator may have to run `repo recover` again.
No format changes.

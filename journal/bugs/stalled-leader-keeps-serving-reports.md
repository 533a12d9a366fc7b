# A replaced leader with a hung disk kept aggregating reports

Bug 15. A model tester found it. Two aggregators each saw the other's routers as silent, so rollovers stalled, with no alarm.

## Cause

Only a failed write suspended a replica. A blocked one stopped the Raft loop and left its last view in place.

## Fix

A write that takes longer than 2 s and the election timeout now counts as failed until it completes: the replica gives up its role, answers
503 and raises `repo_write_failed`. It keeps waiting for that write, since a second one could overtake it.

## Tests

`TestLeaderWithStalledDiskGivesUpItsRole` failed before the fix. The script `stalled-leader-keeps-serving-reports` passes, also with
`--paused`.

## Cost

A slow write, such as that of a large snapshot, raises the alarm while it lasts.

# A follower without progress answered long-polls with an old position

Bug 16. Model testers found it with a hung disk, and with a firewall that dropped outgoing connections. Caches of that follower kept a
revoked key until their next scheduled read.

## Cause

`/rrdp/wait` confirmed its answer only if the replica knew no leader, and heartbeats or a stopped Raft loop kept the leader known.

## Fix

Every answer of `/rrdp/wait` is confirmed. A follower also makes a read of its own every two election timeouts. If that times out, it has no
leader until a read is confirmed, which ends its long-polls, fails `/readyz` and raises `repo_no_quorum`. The confirmation alone would have
left the follower ready.

## Tests

`TestFollowerThatCannotSendAnswersNoLongPoll` failed before the fix. The scripts `stalled-follower-answers-long-poll` and
`one-way-partition-answers-long-poll` pass, also with `--paused` and `--revoked`.

## Cost

A push takes one more confirmed read, and an idle follower makes one every 6 s at the default cycle; not measured.

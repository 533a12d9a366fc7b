# One member's gate request stalled the replicas

Bug 19. A model tester found it. One request with 2,048 gates held each leader for over a minute, and another member's revocation was not
acknowledged.

## Cause

Every gate rebuilt the session counts of 64 caches under the mutex of the aggregator, and the Raft loop waited for that mutex.

## Fix

Sessions are counted once per heartbeat, and disconnected routers are listed once per request. A gate looks up its member's ASNs in a sorted
list of degraded ASNs instead of scanning it. The mutex is released after every 64 gates, only one request of a network at a time waits for
it, and a network has at most four gate long-polls. The Raft loop queues its changes and never waits.

Lower limits on gates or sessions would have refused requests that large members may send.

## Tests

`TestSessionsAreNotCountedForEachGate`, `TestChangesDoNotWaitForARequest` and `TestFurtherLongPollOfANetworkEndsAnEarlierOne` failed before
the fix. The script `member-gate-request-stalls-repository` passes.

## Cost

A network's fifth gate long-poll answers another one early. No format changes.

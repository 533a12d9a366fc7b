# A ROA reload on a slow uplink blocks the CA

A model tester found it. At 1 Mbit/s, a commit of 400,000 ROA payloads went to all five replicas at once, every copy timed out, and the CA repeated that for ever.

**Cause.** An upload reported no progress to the failover, whose hedge delay assumed 1 MB/s.

**Fix.** The [receiver's progress reports](slow-link-never-delivers-snapshot.md) postpone the hedge and the timeout, as the bytes of a response do. That entry has the tests and the cost.
Every 30 s the upload still competes with a further replica, in case the slow link is the replica's. A competitor that is not twice as fast ends after 2 s.
With a competitor at all times, the reload had not finished after 171 s. With one for 30 s, or with these trials, it takes 171 s.

The tester's script allowed 170 s for an estimated 13 MB. The reload sends 21 MB also at 10 Mbit/s, which takes 168 s at 1 Mbit/s, so
[its replacement](../../knownissues/scripts/slow-uplink-roa-reload-blocks-ca) allows 210 s. The earlier code has published nothing by then.

**An emergency's commit waited for the end of that upload,** 85 s in that script. It now interrupts a commit above 512 kB without objects within 2 s, and the outbox repeats that from its start.
`TestOnlyAnUrgentCommitInterruptsALargeOne` shows it. In one run of the script the router left its key after 1.3 s, and the reload took 140 s. An interrupted command fails with an unknown outcome.

# A stale cache repeats its old data

A model tester once saw a standard listener serve keys 2.5 cycles after their revocation, and two rounds of the black box failed "P4 RTR data is under two cycles old". These have different causes.

## The repeated response

A script gave the tester's symptom in 5 of 5 responses; the tester's own case was not traced. A stale cache gets one revocation record, and is then cut off before a second revocation.
A client that connects, sends a Reset Query and closes gets the stale data on every connection, if a router at its address has had No Data Available. v0.4.0 answers no Reset Query while stale.

**Cause.** The cache [remembers a router's keys by its address](restarted-router-takes-stale-data-for-fresh.md), and updated that entry only at the query after a withdrawal. Without that query, the withdrawal stayed due for ever.

**Fix.** An orderly close also confirms the last response. A reset or a failed write does not, so the router gets the withdrawal again.

**Test.** `TestStaleServerDoesNotRepeatAWithdrawalAfterAnOrderlyClose` and `TestStaleServerRepeatsAWithdrawalAfterAConnectionReset`.

**Cost.** Such a client now uses up the withdrawal of a disconnected router at its address, as a client that stays connected did before. So does a router that closes between its query and the response.

**What remains.** A Reset Query names neither the router nor its data, so a new client at that address gets the stale data once per revocation. Two designs without addresses were rejected, and not built:

- Answering only within the session that had the data leaves a revoked key at every router that reconnects.
- Closing the connection instead of sending No Data Available would keep routers on Serial Queries. It departs from RFC 8210 section 8.4, and a router that drops a disconnected cache's data would lose its ROAs in an outage.

## The rounds

An emergency began as the quorum was lost, and the first replica to return completed the majority for its record, two seconds before a leader served reads. In both records, each of the 19 stale responses
had the client's previous keys less the revoked one, and no cache sent two. That is the [withdrawal that P4 requires](stale-cache-hides-revocation-from-standard-routers.md), and RTR has none without End of Data.
The check was older than that fix, and failed if the cache had also missed the last serial before the outage.

The check now accepts old data only in a response that removes a key with a revocation record from the client, and whose Expire Interval excludes the data's age.
`TestOldDataPassesOnlyAsAWithdrawalOfARevokedKey` shows that it rejects a repetition, a response that removes no key or an unrevoked one, and a longer interval.

# A revocation that only other networks' routers hold stays lost

A model tester found it. A key was revoked while its CA and its router were down. After a recovery from an earlier backup, and the loss of every cache's disk, the key was valid again,
although another member's router had its record.

**Cause.** Routers got records without the replicas' signatures, and the word of a router must not revoke a key.

**Fix.** A cache passes the signed batch to its routers if the record is unscheduled and the certificate is still published after 0.1 to 0.2 cycle, so that no CA may know of it.
A router keeps the latest 1 MiB in `revocations.log`. In each session and epoch it lists their records, and sends the batches that the cache lacks. The cache verifies both
signatures and returns them to the replicas like its own. Passing on every batch was rejected: an order would send megabytes more to every router, and displace the batches that matter.

A cache also used to skip a record for good if it offered it to a replica before the batch was on its disk.

**Test.** `TestRouterReturnsOnlyTheBatchesThatACacheLacks`, `TestSignedBatchSurvivesRestarts`, `TestRoutersGetTheBatchOfARevocationOnlyWhileItsKeyIsPublished`.

**Cost.** Two RTR PDU types, which a flag in the Subscription negotiates, and about 3 kB per such revocation at each router. A returning CA now finds the revocation
in the ledger and stages the next key, as after any revocation in its absence, where it used to start an emergency on its router's word. The black-box case therefore has the
limit of the other such cases, 6 cycles instead of 2, and also requires the ledger's entry before any CA runs.

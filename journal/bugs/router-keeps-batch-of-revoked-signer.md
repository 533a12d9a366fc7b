# Routers keep only a batch whose signers are revoked

A model tester found it. After new credentials for the replicas, a recovery and the loss of the caches' disks, the caches refused the routers' batch, and a revoked key was valid again.

**Cause.** A cache read the batches for its routers only when the records changed, and a renewed batch has the same records.

**Fix.** It also reads them once a renewed batch is on its disk.

**Test.** `TestRoutersGetTheBatchOfARevocationOnlyWhileItsKeyIsPublished`.

**Cost.** Routers hold both batches.

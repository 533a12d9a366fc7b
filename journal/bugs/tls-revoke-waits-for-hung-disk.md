# `tls revoke` needed the CA's disk

A model tester delayed the CA's `fsync`. The command failed after 60 s, a second one on the directory's lock, and the credentials stayed valid.

**Cause.** The CA wrote its authority directory, without a timeout, before it published.

**Fix.** After 5 s, or any error, it revokes in a copy and publishes that. Every host imports the repository's revocations, as it does a standby's.
The command with a directory has no address of a replica, so it fails after 35 s and names the other form.

**Test.** `TestRevocationIsPublishedWhileAHungWriteHoldsTheDirectory`. On real processes with `strace`, both commands succeeded and the credentials were refused.

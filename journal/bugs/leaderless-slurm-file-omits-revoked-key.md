# A SLURM file without a leader omits a revoked key

A model tester found it in the fix of [slurm-file-needs-leader](slurm-file-needs-leader.md). Two replicas that had missed a revocation served a file without the key,
when the third of their majority had a blank disk, or had a record that no second replica could sign.

**Cause.** Every successful read of a peer counted towards the majority.

**Fix.** A peer counts only if its page says that its disk is intact, and the reader has taken all of its records.

**Test.** `TestReadAllRecordsRequiresAnIntactReplicaAndNoUnsignedRecord`.

**Cost.** The field `intact` in a page for another replica. A peer of an earlier release omits it, and so does not count.

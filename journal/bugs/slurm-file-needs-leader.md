# The SLURM file needs a leader

A model tester found it. Three replicas without a leader acknowledged `key revoke`, but answered 503 for the file, so StayRTR kept the key.

**Cause.** The handler began with a confirmed read of the Raft log.

**Fix.** Without a leader, the replica reads the revocation records of a majority, which has every acknowledged one. Concurrent requests share one read.
Serving the local records alone was rejected: a cut-off replica's shorter file would restore a key, whereas StayRTR keeps its last file after an error.
For that reason a replica with a blank or copied disk, or one that waits for the holders after a recovery, still refuses.

**Test.** `TestSLURMFileNeedsAMajorityButNoLeader`.

**Cost.** One request to each peer for each download without a leader.

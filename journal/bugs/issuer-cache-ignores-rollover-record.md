# Replicas validated differently during the trust anchor's key replacement

Bug 346, suspected by a model reviewer and shown in a unit test only. With the same replicated state, one replica knew no certificate of a
member, and so would refuse its lease and publications, while a restarted one knew it. The replicated state could not diverge, since only the
proposer validates a command.

**Cause.** The certificates under the previous key count while the rollover record is in progress, but their cache did not depend on that record.
A returning replica restores the succession before the record.

**Fix.** The record's version is part of the cache's key. It costs one more derivation per phase.

**Test.** `TestIssuersDoNotDependOnEarlierReadsOfAReplica` fails without the fix.

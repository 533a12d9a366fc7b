# An emergency with the same suspicion removed the row of a key revocation

Bug 340. A model tester found it: without a quorum, `key revoke` of a standby and then an emergency had the same `--suspected-at`. The
standby was nowhere in `key report`.

Cause: the report takes a revocation that follows the emergency, by position or by time, for a part of it. The CA appended the emergency
first, and a publication that overtook both entries gave the revocation a later time.

Fix: the CA appends the entries of a key with an earlier emergency revocation first. The script still failed with that alone, so the
report also compares the time of the CA's entry.

Tests: `TestKeyRevocationIsRecordedBeforeALaterEmergency`, `TestKeyRevocationThatWasPublishedDuringALaterEmergencyKeepsItsRow`.

Cost: none. Entries that are stored in the old order equal those of a rollover's own revocation under two clocks, so no report can
separate them.

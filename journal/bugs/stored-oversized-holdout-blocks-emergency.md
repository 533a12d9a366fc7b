# A stored oversized holdout blocked emergencies after the upgrade

Bug 274. A model tester reproduced this remainder of bug 20 on running processes. A CA of 8d20c4c had stored another member's text of 3.2
MB, and its emergencies still did not finish after its upgrade.

**Cause.** The fix of bug 20 was only in the leader.

**Fix.** Decoding a holdout truncates its reason to 512 bytes. That covers the state file, the record, and evidence from a leader of an
earlier release.

**Test.** `TestDecodedHoldoutHasABoundedReason` fails without the fix. The script of bug 20, on 8d20c4c until the CA's restart, now finishes
the second emergency.

**Cost.** None.

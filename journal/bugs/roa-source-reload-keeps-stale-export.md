# Bug 95: a reload during a ROA change left routes withheld

A model tester found it. One reload removed a ROA source and an export policy with `origin_state`, and over 400 of 500 routes stayed withheld.

**Cause.** The comparison of the two policies evaluated the old one with the new ROAs, and found no difference. The ROA change then skipped the session, whose
new policy did not read the origin state.

**Fix.** Egress switches its ROAs itself ([bug 61](compact-resign-invalid-after-roa-change.md)), and a lock keeps that from overlapping a policy comparison.
Sending the whole table would also work, but a reload must send only the routes that differ.

**Test.** `TestExportChangeDuringROAChangeLeavesNoOutdatedRoute`.

**Cost.** A reload and a ROA change can wait for each other's pass over the table.

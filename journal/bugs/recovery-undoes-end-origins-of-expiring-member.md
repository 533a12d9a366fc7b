# A recovery undid the end of an expiring member's origins

Bug 155. A model tester found it.

`repo recover` undoes `federation end-origins` of an expiring member.

Cause: the end named the member's last manifest by its hash. The recovered repository had an earlier manifest, which counted as a new publication.

Fix: the entry also has that manifest's number, and ends every lower number of the same enrolment. A CA's numbers follow its clock, so those of
later publications are higher even if it has lost its disk. Comparing times would have depended on two clocks.

Test: `TestEndOfOriginsAppliesToEarlierManifestsButNotToLaterOnes`. Cost: the entry uses its field `subject`, which earlier releases store and ignore.
An end that an earlier release recorded has no number, so its time in milliseconds takes that place.

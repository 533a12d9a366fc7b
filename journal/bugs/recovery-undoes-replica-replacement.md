# A recovery undid `repo replace`

Bug 280. A model tester found it by reading, and a test showed it. After `repo recover` from a disk without the replacement, the retired
replica took part again, also once a replica with that write had returned. If the configurations had the new name, its credentials could
still submit any member's reports.

**Cause.** Returning replicas did not restore replacements, and any replica certificate that was not listed as retired could forward
reports.

**Fix.** A returning replica repeats the replacement of each retired name that the new epoch lists. Only a current replica may forward
reports, which also excludes those that a resize has removed.

**Test.** `TestReturningReplicaRestoresReplacementTLSRevocationAndRollover` and `TestFormerReplicaCannotForwardReports` run replica
processes, and fail without the fix.

The first fix took the new name from the retired one's index in the new epoch's list, so after a resize it chose a wrong name or none.
The state now records each replacement; the index serves only for a state that an earlier release stored.
`TestLostReplacementsKeepTheirNamesAfterAResize` fails without that.

**Cost.** An optional field in the stored state. A recovery that relies on a retired replica loses it when the replacement is restored.

# A lost reload overrode a later `ca apply-config`

Found by a model tester.

**Symptom.** A recovery lost a reload that added a ROA and a router and ended a freeze. The operator applied the earlier file. A returning cache replayed all three.

**Cause.** Only the outbox read the command's marker, and the command names no item that the file lacks.

**Fix.** A replay skips a file's additions and changes of the freeze if they precede the marker.

**Test.** `TestLostReloadDoesNotOverrideALaterReplacement`.

**Inside a lost checkpoint** the same reload was merged by subject, without the marker. The merge now skips what files have added, and their change of the freeze,
if that precedes a marker which the checkpoint lacks. `TestLostCheckpointDoesNotOverrideALaterReplacement` shows it; no script does.

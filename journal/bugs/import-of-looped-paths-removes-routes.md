# An import of looped paths removed the imported routes

Bug 176, found by a model tester.

**Symptom.** A dump whose paths all had the router's ASN was accepted and left no route. A looped path also displaced a longer usable
one.

**Cause.** The shortest path was selected without regard to loops, and ingress then treated it as a withdrawal.

**Fix.** The selection skips and counts such entries. `route import`, which selects before it uploads, first reads the router's ASN
from its status.

**Test.** `TestDumpWithoutUsableRouteChangesNothing` and `TestImportPrefersALongerPathToALoopedOne`.

**Cost.** One more request per import.

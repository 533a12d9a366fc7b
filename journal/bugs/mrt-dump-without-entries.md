# A dump without entries removed the imported routes

Bug 100, found by a model tester.

**Symptom.** The import of BIRD's dump of an empty table, which has only a peer index, succeeded and withdrew all imported routes.

**Cause.** An empty result was refused only if an entry had been skipped.

**Fix.** It is refused if the file has any record. The error says that an empty file removes the routes.

**Test.** `TestDumpWithoutUsableRouteChangesNothing`.

**Cost.** None.

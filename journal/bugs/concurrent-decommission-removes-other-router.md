# Bug 118: concurrent router edits removed another router

A model tester ran two `ca decommission-router` commands at once. Both exited with 0, and 167 of 300 files were wrong.

- Cause: no lock, and a table was removed by an index from an earlier read. `enrol-router` lost updates in the same way.
- Fix: both commands hold a temporary `FILE.edit-lock` from the read to the last write. A lock on the file itself ends with its replacement, and a
daemon may hold the directory's lock.
- Test: `TestConcurrentRouterEditsAllTakeEffect`.
- Cost: a command waits up to 30 s for another.

# Bug 125: an enrolment made the configuration invalid

A model tester ran `ca enrol-router` on a valid file with `[[Router]]`. It exited with 0, and the file no longer loaded.

- Cause: the decoder ignores case but refuses two spellings of one name, and the edit always wrote and searched for the lower-case one.
- Fix: edits ignore case and keep the file's spelling. Refusing the spelling would have stopped CAs that run today.
- Test: `TestRouterEditsKeepTheSpellingOfTheTableName`.
- Cost: none.

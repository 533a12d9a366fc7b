# A superseded CA called a valid token unknown

A CA that had lost the repository answered joins from its copy of the log until its lease ran out. `pathseal join` takes that refusal as final. A model tester found it again as `superseded-ca-refuses-valid-token`.

**Fix.** The CA reads the log before it calls a token unknown, and answers 503 if it cannot. Anonymous requests share those reads, at most five per second.

**Test.** `TestCACallsATokenUnknownOnlyAfterReadingTheLog`.

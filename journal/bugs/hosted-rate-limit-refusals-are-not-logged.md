# Writes that a hosting process's rate limit refused were not logged

Found by a model tester.

**Symptom.** 12 of 40 concurrent writes left no line.

**Cause.** The limiter answered outside the code that logs writes.

**Fix.** It refuses through that code.

**Test.** `TestWriteAboveTheLimitIsLogged`.

**Cost.** One line per refused write.

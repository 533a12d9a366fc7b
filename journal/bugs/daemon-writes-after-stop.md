# A daemon wrote into its data directory after it had stopped

Found by a model tester.

**Symptom.** `TestDaemonServesUntilSIGTERM` failed in 1 of 7 runs with "directory not empty".

**Cause.** Nothing waited for the goroutine that stores the result of a reload.

**Fix.** `Run` waits for it, with the timeout of the trust updates' writer.

**Test.** `TestRunReturnsAfterItHasStoredTheResultOfAReload`.

**Cost.** On a hung disk, a stop directly after a reload takes that timeout longer.

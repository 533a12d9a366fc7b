# Bug 309: a hung write to the transition log stopped a router's views

A model tester suspected it. With `write` on that file blocked by `strace`, a reachable router was stale after three cycles and still had a revoked key.
Without the delay it was fresh.

**Cause.** Every transaction's goroutine wrote the log itself before it continued, including the one that applies views.

**Fix.** One goroutine writes. A transaction still waits for it, so that a killed router has recorded what it sent, but for at most 250 ms. After a timeout
none waits until the writer has caught up. A table dump and a stop wait up to 5 s. With 256 MiB queued, the recording fails as on a full disk.

**Tests.** `TestBlockedWriteDelaysOneFlushAndLosesNoRecord` and `TestWriteErrorOrFullQueueEndsTheRecording` cover the new writer.
The first fails when the caller writes, as before the fix.

**Cost.** Two goroutine switches for each recorded transaction, which was not measured. A router that is killed while its writer lags loses the queued records.

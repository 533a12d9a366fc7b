# Bug 326: slow writes to the transition log delayed revocations

A model tester found it. With 100 ms for each write, 400,000 routes and a 5 s cycle, a router had a stale view and used 164,485 routes under a key 12 s after its revocation.

**Cause.** The fix of bug 309 bounded each wait, but not their sum: every transaction of a sweep waited for its own write.

**Fix.** The writer keeps a leaky bucket of its write time. While writes take more than a quarter of the time, beyond a burst of about 300 ms, no transaction
waits. It counts writes and not waits, since many goroutines that wait for a healthy disk would also fill the bucket.

**Test.** `TestFlushesDoNotWaitForEachWriteOfASlowDisk`. The tester's script passes with 100 ms and with 200 ms.

**Cost.** A router that is killed while its disk is that slow, or up to a second later, loses the queued records.

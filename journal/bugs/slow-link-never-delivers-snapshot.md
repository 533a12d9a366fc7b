# A slow link never delivers a snapshot

A model tester found it. A wiped replica behind 4 Mbit/s was still catching up after 63 s and 31 MB, for a snapshot of 8.9 MB.

**Cause.** The request had a timeout for 1 MB/s, whatever its progress, and each attempt began at the first byte.

**Fix.** The sender of a body above 64 KiB asks for progress reports, and the receiver sends status 102 as it reads. Each report restarts the sender's timeout and the receiver's read deadline.
Counting the sender's own writes was rejected: buffers and proxies take megabytes at once, and then nothing shows that they drain.

**Test.** `TestServerReportsTheProgressOfASlowUploadOnlyOnRequest`, `TestUploadThatMakesProgressCompetesOnlyBriefly`.

**Cost.** A request header, which an earlier release ignores, and up to 20 interim responses a second.

# A refusal of RTR version 2 led to version 0

A model tester found it. The router then had no router keys, although the cache supports version 1.

The cause, the fix and the tests are in [malformed-aspa-ends-verification-silently](malformed-aspa-ends-verification-silently.md).

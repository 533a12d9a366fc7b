# A failed connection made a lowered RTR version permanent

A model tester found it. After a malformed ASPA and one refused connection, the router stayed on version 1, and its alarm cleared.

**Cause.** The [first fix](malformed-aspa-ends-verification-silently.md) forgot the error at each attempt to connect, so the next one inherited the version.

**Fix.** Only a complete transfer changes whether the version counts as lowered.

**Test.** `TestFailedConnectionDoesNotMakeALoweredVersionPermanent` fails without the fix.

**Cost.** None.

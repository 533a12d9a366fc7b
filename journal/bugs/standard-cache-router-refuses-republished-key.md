# A router behind a standard cache refused a republished key

Bug 205. A model tester found it. After a recovery and two restarts of the cache, a valid key stayed out for 90 days. It was a regression
from the fix of bug 29.

**Cause.** A key that was missing at the start of an RTR session could return only in that session.

**Fix.** It also returns when that cache announces it in the course of a later session. Merely listing it at a session's start still
restores nothing, since the cache may have loaded old data.

**Test.** `TestKeyThatWasMissingAtASessionsStartReturnsWithAnAnnouncementInALaterSession` fails without the fix.

**Cost.** None.

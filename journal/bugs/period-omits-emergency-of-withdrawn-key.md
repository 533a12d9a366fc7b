# A period's report omitted the emergency of a withdrawn key

Bug 272, a variant of bug 170. A model found it with a seeded property test; it was not shown on running processes.

**How it showed.** A key left the repository without a revocation, and was later revoked as stolen. The complete `key report` had that
emergency, but the report of a period that began after the withdrawal did not.

**Cause.** The summary selected a withdrawn key by the time of its emergency only if an earlier revocation had preceded that.

**Fix.** It selects every compromised key by that time.

**Test.** `TestNoLaterEntryRecoveryOrPeriodDropsARow` fails without the fix.

**Cost.** None. Such a row has no duration, so an earlier suspicion that is recorded later moves it to the period of that suspicion.

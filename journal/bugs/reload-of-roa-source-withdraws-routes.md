# Bug 429: a reload of a ROA source and its rule withdrew routes

A model tester found this remainder of bugs 367 and 384. One reload removed a `[[roa_source]]` and the export rule that needed it, and peers
lost up to 26,624 of 60,000 routes that both files export.

**Cause.** The sources changed before the reload's pause and did not count as one of its steps, so the old policy met the new ROAs.

**Fix.** A change of the caches or ROA sources is a step within the pause, which lasts until the table and the exports reflect the new ROAs.

**Test.** `TestReloadThatAddsOrRemovesAROASourceWithItsRuleWithdrawsNoRoute`, and the tester's script.

**Cost.** Such a pause lasts up to a refresh timeout longer while a source has not answered. After that the new file applies without that source's ROAs, as at a start.
[Bug 457](reload-pause-waits-for-busy-peer.md) limits the whole wait to that timeout, which leaves a remainder open.

# Bug 265: a ROA source that had not answered left a gap

A model tester found it. The router withdrew a valid route and advertised an origin-invalid one, after a reload that replaced its `[[roa_source]]`
and after a restart during which that source failed for 3 s.

**Cause.** A reload dropped a source's payloads at once, and the start counted a source's first failure as its answer.

**Fix.** Removed sources' payloads stay while a source that a reload added within two cycles has not answered. The start waits `view_wait` for a failed `[[roa_source]]` too.

**Tests.** `TestRemovedROASourceStaysOnlyUntilItsReplacementAnswers` and `TestStartWaitsForAROASourceThatHasOnlyFailed`.

**Cost and limits.** A dead `[[roa_source]]` delays BGP by `view_wait`. A failed standard `[[cache]]` is still not awaited beside a view: before its
first answer it cannot be told from a backup, whose failure must not delay a restart.

# Bug 457: a flooding peer extended a reload's pause to 150 s

A model tester found this unreleased regression of bug 429's fix. While a peer kept re-signing invalid routes, a reload added a `[[roa_source]]`
and changed an export policy. A third peer's withdrawal took 149 s.

**Cause.** `waitForOrigins` waited for every peer's revalidation until the pause's deadline.

**Fix.** The whole wait ends after a refresh timeout, at most 3 s. The withdrawal then took 2.0 s.

**Test.** `TestReloadWaitsForAStalledRevalidationOnlyForARefreshTimeout`, and the tester's script.

**Cost.** Bug 429 stays open where the new ROAs take longer than that to arrive and be applied. The longer wait was worse, since it held back
every withdrawal. `knownissues/scripts/slow-roa-source-withdraws-routes-at-reload` shows that remainder.

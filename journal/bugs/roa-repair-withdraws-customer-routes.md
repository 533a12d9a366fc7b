# Bug 461: repairing a ROA briefly withdrew a customer's routes

A model tester found this unreleased regression of bug 449's fix. A router accepted a customer's invalid routes with a low preference and rejected
a provider's. One serial made both valid, and another provider briefly lost all 100 routes.

**Cause.** The first pass admitted the provider's route, and the customer's regained its preference only in the second.

**Fix.** The passes are split by the new origin state, with the invalid routes last. Routes with one origin share a pass, and none is validated twice.
Within a pass the peers' batches still commit one after another: with 20,000 prefixes, four repairs caused 0 and 2,732 withdrawals in two runs,
and 3,074 before bug 449's fix. That remainder is listed with [bug 450](roa-change-precedes-new-selection.md); it is a race, and has no script of its own.

**Test.** `TestRoutesWithOneOriginAreRevalidatedInOneStep`, and the tester's script.

**Cost.** Each pass looks up the origin state of every affected route. That was not measured.

# Bug 367: a reload advertised routes that both configurations withhold

A model tester found it. Three reloads that renamed a community in an import and an export policy announced 49,152 withheld routes.

**Cause.** A reload applies policies peer by peer, and the originations last. Meanwhile routes of one configuration met export policies of the other.

**Fix.** If a reload changes an import policy or the originations, or removes a peer, the peers whose export policy it changes get no route
until all of it is applied. That includes their sessions that start meanwhile.

**Test.** `TestReloadThatRenamesACommunityInImportAndExportPoliciesLeaksNoRoute`, and the tester's script.

**Cost and limits.** Withdrawals to those peers wait too, so the pause ends after a quarter of a cycle even if the reload takes longer.
Selection still sees the import policies change one at a time, which left [bug 384](reload-of-import-policies-withdraws-routes.md).

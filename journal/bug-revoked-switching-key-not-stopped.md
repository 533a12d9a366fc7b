# An external router kept signing with a key that was revoked during its switch

Bug 56, found by a model tester.

**How it showed.** A quarantine during `switch_command` ran `stop_command` for the old key only, and raised no alarm.

**Cause.** `ConfirmSwitch` refused the revoked key, so the CA did not learn that the router used it.

**Fix.** A confirmation of an interrupted switch is recorded unless a later key has been activated. The key stays revoked, so
`stop_command` runs for it, or `revoked_key_in_use` is raised.

**Options.** Stopping every offered key would also cover a `switch_command` that switches and then fails. It was not done: a
`stop_command` that ends all signing would then stop a router that still has a valid key. `rollover confirm` reports such a
switch.

**Test.** `TestExternalRouterIsStoppedAfterASwitchToARevokedKey`.

**Cost.** None.

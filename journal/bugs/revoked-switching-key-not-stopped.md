# An external router kept signing with a key that was revoked during its switch

Bug 56, found by a model tester.

**How it showed.** A quarantine during `switch_command` ran `stop_command` for the old key only, and raised no alarm.

**Cause.** `ConfirmSwitch` refused the revoked key, so the CA did not learn that the router used it.

**Fix.** A confirmation of an interrupted switch is recorded unless a later key has been activated. A `switch_command` can also
switch and then fail, so every revoked key whose switch has begun counts as in use until a later key is activated. `stop_command`
runs for each, or `revoked_key_in_use` is raised.

**Options.** The first fix stopped only confirmed keys, to spare a router whose `stop_command` ends all signing. Unsigned routes
stay reachable, though, and routes under a revoked key do not.

**Tests.** `TestExternalRouterIsStoppedAfterASwitchToARevokedKey`, `TestExternalRouterIsStoppedAfterAnUnconfirmedSwitchToARevokedKey`.

**Cost.** `stop_command` can run for a key that the router never used. The state has the optional field `earlier_stopped_skis`.

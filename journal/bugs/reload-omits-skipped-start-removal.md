# A reload omitted a removal that the start had skipped

A model tester gave a stopped standby a `[[removed_router]]` table, and ran `ca apply-config` at the active CA. The start skipped the table, and so did the reload.

**Cause.** [An earlier fix](upgraded-standby-reload-applies-old-removal.md) dropped every skipped removal, because an enrolment of unknown time may follow it.

**Fix.** Only that case is dropped, and a new member's first routers now have their time. For a router from an earlier release, `ca decommission-router` remains, as the manual says. [An expected failure](../../knownissues/scripts/reload-omits-removal-of-earlier-router) shows it.

**Tests.** The script of this name, and `TestReloadSubmitsARemovalThatAStartHasSkipped`.

# Bug 62: a rollover invalidated routes with outdated prepends

A model tester found it. After the reload of [bug 95](roa-source-reload-keeps-stale-export.md) a peer kept old prepends, and the next rollover's compact
re-signs made 436 routes invalid for good.

The cause, fix, options and cost are those of bugs 95 and [61](compact-resign-invalid-after-roa-change.md). Their two tests cover one half each.

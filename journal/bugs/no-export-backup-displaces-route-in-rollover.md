# Bug 67: a signed NO_EXPORT backup displaced the unsigned primary route

A model tester found it. The scheduled rollover of a cut-off origin withdrew 100 of 100 prefixes behind its provider.

**Cause.** The origin got a key that its view lacked and went unsigned, and signed routes rank first.

**Fix.** The wait of [bug 66](tagged-unsigned-routes-lost-in-rollover.md), which has the options and the cost, covers the signer's own view too.

**Test.** The case "a is cut off" of `TestScheduledSwitchWaitsForACutOffRouterUntilItHealsOrDies`.

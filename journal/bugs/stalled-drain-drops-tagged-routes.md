# Bug 226: the fallback of a stalled drain lost routes to a policy that tags unsigned ones

A model tester found it. A standard peer did not re-sign, so its neighbour asked for unsigned routes, tagged them on import and rejected the tag on export.
It withdrew 20 of 20 prefixes.

**Cause.** The leader permitted that fallback unless a rule rejected `path_state` directly, as in [bug 66](tagged-unsigned-routes-lost-in-rollover.md).

**Fix.** Routers report whether any rule in use matches on `valid` or `unsigned`. If one does, the drain is held instead. Without such a rule, no tag can depend on signatures.

**Tests.** `TestReportSaysThatAPolicyMatchesOnThePathState` and `TestProbesKeepSignaturesUnlessEveryRouterAcceptsUnsignedRoutes`.

**Cost.** In such a federation a peer that does not re-sign keeps the old key valid until the drain's override, with `gate_held`. Reports have one more optional
field, which earlier routers, caches and replicas omit.

**Variant.** Selection prefers signed routes without any rule, so a signed backup with `NO_EXPORT` still displaced the downgraded route. No report of
policies can cover that. [Holding the drain](stalled-drain-revokes-key-in-use.md) fixed it.

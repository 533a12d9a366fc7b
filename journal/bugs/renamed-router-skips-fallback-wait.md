# Bug 222: a renamed router did not wait for a cut-off router

A model tester found it. A renamed router that still signed with its valid key switched after two cycles, and a cut-off router with `require_bgpsec` lost
its route.

**Cause.** The stage gate looked for the router's key only in its own state machine. The key belongs to that of the former name, so the router seemed keyless.

**Fix.** The gate also looks among the keys of the former name, and the drain of that key [pauses](re-added-router-drains-its-signing-key.md) until the switch.

**Test.** `TestRenamedRouterKeepsItsFormerKeyWhileItsSwitchAwaitsACutOffRouter`.

**Cost.** The former name keeps its key for as long as a scheduled rollover would wait.

# Open bug 395: a cut-off cache lets a v0.2.0 router open a stalled drain

A model tester found it. In the set-up of [bug 307](previous-release-opens-stalled-drain.md), one of the router's two caches lost the repository for two cycles.
The drain ended without `--allow-fallback`, and 20 of 20 prefixes were withdrawn. So they were if both caches, or the router, were cut off for 1.2 cycles.

**Cause.** A cut-off cache or router keeps its last probes, so the CA's pause did not reach the router. It asked for unsigned routes, and its zero
after the pause counted as a re-sign.

**Attempt**, in commits 60f6818 and 957d30d. The leader bounds each such router's stall timer from its reports, and counts silence as time under the last probes. While the router may be
asking, a zero in the first wave after a pause stands for its previous count, so the CA pauses again. No message changed.

| Other option | Result |
|---|---|
| Expire a cut-off cache's probes | Not built. It helps neither a cut-off router nor one behind a v0.2.0 cache. |
| Take each timer's key from the answers | Built first. Its unit test passed and the script failed: forwarded answers have no SKI. |
| Let waves without routes extend the timer too | Built second. In three simulations with slow messages, drains never ended. |

The drain was held under all three faults, but still opened if the leader changed during one, or in 6 of 20 outages of over six cycles (bug 426).

**Why it was undone.** A model tester found bug 424 in it. A v0.2.0 CA never pauses, so its complete drain stayed held, with a deadline of 144 cycles,
once it had started a new wave. That needed no fault, only a slow re-sign and a standard cache during the upgrade.

The fix left to try has the CA carry the timers, which changes the protocol. The expected-failure test was the script `cut-off-cache-opens-stalled-drain`, since deleted.

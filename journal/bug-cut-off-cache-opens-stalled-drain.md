# Bug 395: a cut-off cache let a v0.2.0 router open a stalled drain (partly fixed)

A model tester found it. In the set-up of [bug 307](bug-previous-release-opens-stalled-drain.md), one of the router's two caches lost the repository for two cycles.
The drain ended without `--allow-fallback`, and 20 of 20 prefixes were withdrawn. So they were if both caches, or the router, were cut off for 1.2 cycles.

**Cause.** A cut-off cache or router keeps its last probes, so the CA's pause did not reach the router. It asked for unsigned routes, and its zero
after the pause counted as a re-sign.

**Fix.** The leader bounds each such router's stall timer from its reports, and counts silence as time under the last probes. While the router may be
asking, a zero in the first wave after a pause stands for its previous count, so the CA pauses again. No message changed.

| Other option | Result |
|---|---|
| Expire a cut-off cache's probes | Not built. It helps neither a cut-off router nor one behind a v0.2.0 cache. |
| Take each timer's key from the answers | Built first. Its unit test passed and the script failed: forwarded answers have no SKI. |
| Let waves without routes extend the timer too | Built second. In three simulations with slow messages, drains never ended. |

**Test.** `TestZeroAfterASuspensionHoldsTheDrainIfAPreviousReleaseRouterKeptItsProbes`. The drain was held under all three faults. With a re-sign during the cache's outage, it ended without a loss.

**Cost.** Such a fault adds a pause of about three cycles even if the peer has re-signed. By the code, a cache that stays cut off holds that drain until it is
reconnected or stopped, or until `--allow-fallback`. The router still carries the routes unsigned meanwhile.

**What remains.** The bound needs a leader that has seen the router's routes, so a leader change during the fault still opens the drain:
[the script](../knownissues/scripts/new-leader-opens-stalled-drain). By the code, so does a fault that starts between the first probe and its answer, or a second fault during the repeated pause.
Once the fault has ended, a v0.2.0 router reports the same after a request as after a re-sign, so a new leader cannot tell them apart.
The fix left to try has the CA carry the timers between leaders, which changes the protocol.

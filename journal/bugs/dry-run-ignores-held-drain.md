# Bug 308: a dry run ignored a held drain

A model tester found it. While a peer that did not re-sign held a drain, the dry runs of `--allow-fallback` and `--emergency` listed no risk.
The commands then lost 20 of 20 prefixes.

**Cause.** The prediction covered only the requested rollover, but both flags also end the drains of earlier ones.

**Fix.** With either flag, `no_drain` is listed while the gate's latest evidence has routes under a retired key.

**Test.** `TestPredictionListsAHeldDrainThatTheRequestWouldEnd`.

**Cost.** Those dry runs also fail during an earlier drain that is still making progress.

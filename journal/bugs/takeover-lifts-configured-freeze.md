# A takeover lifted a configured freeze

Bug 110, found by a model tester.

**How it showed.** `freeze = true` was set at the active CA only. Its successor appended `unfrozen`.

**Cause.** The absence of the setting counted as a decision.

**Fix.** A host stores which recorded freeze its own file has set, and lifts only that one. `schedule resume` lifts any.

**Options.** Lifting only at a reload would ignore a setting that is removed during a restart.

**Test.** `TestOnlyTheHostThatConfiguredAFreezeLiftsIt`.

**Cost.** The optional field `configured_freeze_at` in `routers.json`. Removing the setting at a standby only, or in the restart
that upgrades the CA, needs `schedule resume`.

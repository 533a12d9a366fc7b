# A takeover repeated a lifted freeze

Bug 269, found by a model tester. A standby or restored CA whose file still had `freeze = true` stopped a resumed schedule.

**Cause.** The setting counted as a decision at the time of the takeover.

**Fix.** After a takeover the setting is ignored until a reload or restart if the ledger has ended a freeze, unless a reload of this process
has set it since.

**Test.** `TestRestoredCARepeatsNoLiftedFreezeUntilAReload`.

**Cost.** The alarm `freeze_differs`. A deliberate freeze in the file of a restored CA needs a reload if an earlier freeze has ended.

# A reload of an upgraded standby applied an old removal

A model tester reloaded a standby CA after its upgrade, without an edit. That decommissioned a router which v0.4.0 had enrolled again after the file's `[[removed_router]]`.

**Cause.** The start [skipped the removal](upgraded-standby-applies-old-removal.md) and kept it as unconfirmed, so the reload submitted it as a new decision.

**Fix.** A removal has its own time, so a start's decision on it is final. No cost.

**Test.** [The script](../../knownissues/scripts/upgraded-standby-reload-applies-old-removal).

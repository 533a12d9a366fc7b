# A reload omitted an addition that the start had skipped

Found by a model tester, as a regression of [the versions](../subject-versions.md).

**Symptom.** A start's new ROA was superseded by `ca apply-config` at another host. A reload then exited with 0 and published nothing.

**Cause.** The start recorded its additions as applied before the outbox had decided about them.

**Fix.** They stay *unconfirmed* until the host sees them in force. A reload submits those that the file still has. Another start does not.

**Test.** `TestReloadSubmitsWhatAStartHasSkipped`.

**Cost.** The next reload of an outdated file submits such an addition whatever it was meant for, as it would have without the restart.

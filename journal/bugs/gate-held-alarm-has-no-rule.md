# No alert rule covered `gate_held` without holdouts

Bug 135. A model tester found it. A drain that waited for a silent majority raised no alert.

**Cause.** `PathsealAlarm` excludes the code, and `PathsealGateHeld` read only the number of holdouts.

**Fix.** The rule also matches the alarm.

**Test.** A case in `alerts-test.yml`, which `promtool` runs; the file fails with the earlier rules.

**Cost.** None.

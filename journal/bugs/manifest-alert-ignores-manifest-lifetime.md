# The manifest alert ignored `manifest_lifetime`

Bug 171. A model tester found it. With 72 hours, a healthy CA had a permanent critical alert.

**Cause.** The rule repeated the default limit of four days.

**Fix.** It follows the CA's own alarm.

**Test.** A case in `alerts-test.yml`, which `promtool` runs; the file fails with the earlier rules.

**Cost.** None.

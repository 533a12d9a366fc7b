# A standby hid a corrupt state file until its takeover

Found by a model tester.

**Symptom.** The standby had no alarm, and exited when it got the lease, so no CA was left.

**Cause.** It only logged the error of reading `routers.json`.

**Fix.** It exits on invalid content, as the manual says. An I/O error, which may be temporary, is still only logged.

**Test.** `TestStandbyRefusesACorruptStateFileButNotAReadError`.

**Cost.** The file is read only when a process becomes the standby, so later damage still shows at the takeover.

# `replace-tls-root --finish` cut off a member on v0.3.0

Found by a model tester.

**Symptom.** The command listed no holder, and the member's CA and cache were cut off.

**Cause.** A member without a log counted as one without credentials.

**Fix.** Such a member is listed, and only `--force` retires the root despite it.

**Test.** `TestTLSRootIsNotRetiredBeforeAStandbyOrAMemberWithoutALogHasMoved`.

**Cost.** A member whose CA has never run, and every member while the replicas are not all upgraded, now needs `--force`.

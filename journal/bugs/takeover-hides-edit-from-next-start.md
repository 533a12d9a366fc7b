# A takeover took an edited file for the loaded one

A model tester edited a standby's file without a reload, let it take over, removed the additions with commands, and restarted it. They returned.

**Cause.** Each change of role read the files' status again, but not their content. `ca apply-config` also recorded the files as unchanged without a check.

**Fix.** The status is taken before the read, and belongs to the loaded configuration. One function advances `unchanged_at`, and always checks.

**Tests.** The script of this name, and `TestTakeoverDoesNotTakeAnUnloadedEditForAnUnchangedFile`.

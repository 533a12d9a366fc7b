# Bug 336: a rolling restart ignored a configured freeze

A model tester found it in the fix of bug 269. After any earlier `schedule resume`, a new `freeze = true` needed a reload if a standby took over.

**Cause.** Only a reload counted as a new decision. For the same reason, a rolling restart without the setting lifted no freeze.

**Fix.** A setting dates from the start or reload that first loaded its value on that host, and a takeover applies it if that follows
the ledger's decision. The first load in a data directory dates nothing, so a restored file still undoes nothing.

**Test.** `TestSuccessorAppliesAFreezeSettingThatChangedAtItsStart`.

**Cost.** The file `config-changes.json`, with an alarm. An edit counts from its load, however long before that it was made.

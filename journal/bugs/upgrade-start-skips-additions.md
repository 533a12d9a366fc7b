# The start that upgraded a CA skipped additions

A model tester added and deleted a ROA and a freeze with reloads of v0.4.0, added both to the file again, and restarted the CA with this release. Neither came into force.

**Cause.** v0.4.0 records no time at which the file was unchanged. The start used that of `applied.json`, which precedes the commit of the last reload.

**Fix.** That one start dates additions with the files' modification time. That repeated withdrawn additions, and [was narrowed](upgrade-start-repeats-withdrawn-addition.md).

**Test.** [The script](../../knownissues/scripts/upgrade-start-skips-additions), which failed in one of two runs without the fix.

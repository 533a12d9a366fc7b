# `replace-tls-root --finish` cut off a standby trust anchor

Bug 114, found by a model tester.

**How it showed.** The standby's credentials had been issued on its own host. The command listed no holder, and `--finish` retired
the root that the standby needed.

**Cause.** The list of holders came only from the directory's own records.

**Fix.** Each replica remembers the federation's nodes that have connected to it, and under which root. The command adds those to
its records, and `--finish` fails if no replica answers.

**Options.** The standby cannot publish its records, since it has no lease, and the procedure overwrites its authority file.

**Test.** `TestTLSRootIsNotRetiredWhileUnrecordedNodeDependsOnIt`.

**Cost and limits.** A new endpoint, `/v1/federation-clients`, and up to 10 s of waiting for an unreachable replica. An unrecorded
node that has been down since every replica's last restart is still missed.

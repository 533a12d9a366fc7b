# An interrupted `federation revoke` revoked the member

Bug 351. A model tester sent SIGINT during the query for the impact. The command went on to record the permanent revocation.

Cause: the signal only cancels a context, which the commands that write local files did not read.

Fix: the wait for the directory's lock, which precedes the writes, fails once the context has ended. `federation revoke`, `federation
replace-tls-root`, `tls revoke` and `ca decommission-router` pass theirs. Commands that issue or enrol still run to their end.

Test: `TestInterruptedCommandChangesNoFile`. Cost: none.

A SIGKILL between the TLS and the RPKI step was also tried. The member's routes became unsigned, `federation members` listed it as not revoked, and
the repeated command completed the revocation. Nothing had been acknowledged, so no promise is broken; the guide says to repeat the command.

# A returning write undid an acknowledged `aspa set`

A scenario of the profile `restores` showed it, written after reading the handler. A recovery lost `aspa withdraw`, the operator ran `aspa set` with the
earlier providers, and the CA that held the withdrawal then returned. The ASPA was withdrawn.

**Cause.** A command that changed nothing committed nothing, so the log had not forked, and the lost commit was simply appended.

**Fix.** The command always commits its record.

**Test.** `repeated-aspa-after-recovery.json` in `simulation/testdata`.

**Cost.** One commit for a repeated command.

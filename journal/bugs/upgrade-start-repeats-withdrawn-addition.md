# The start that upgraded a CA repeated a withdrawn addition

A model tester added a comment to a standby's outdated file and upgraded it from v0.4.0. A removed ROA and a decommissioned router returned.

**Cause.** [An earlier fix](upgrade-start-skips-additions.md) dated each addition with the files' modification time, which follows any decision.

**Fix.** That start needs to follow only two things: the commit of its own last reload, which is the first from an outbox after `applied.json` was written,
and the checkpoints of v0.4.0 in its copy of the log. It now follows nothing else.

**Tests.** Both scripts. **What remains.** A checkpoint of v0.4.0 has no time for an item. If one follows the withdrawal, and the outdated file is written after that, the addition still returns. [An expected failure](../../knownissues/scripts/upgrade-start-repeats-addition-after-checkpoint) shows it.

# A third `repo replace` stopped the repository

Bug 347, found by a model tester on running processes. Three of five replicas were replaced before any successor had started. Each command exited
with 0, and the repository then needed `repo recover`. Six complete replacements in a row lost no write, nor did five while another replica was down.

**Cause.** A replacement retires a voter at once, and its successor joins only through a leader. Nothing checked that a quorum remained.

**Fix.** The replica refuses a replacement unless a majority serves, under its current names, without the replaced one. It handles one at a time.

**Test.** `TestReplacementThatLeavesNoQuorumIsRefused` fails without the fix.

**Cost and limits.** A compromised replica that the quorum needs cannot be retired until another serves. The check is no precondition of the
command, which earlier releases would ignore, so it cannot see a crash in the same instant.

**Parallel commands (partly fixed).** A model tester lost the quorum with three commands at once, at different replicas. A replica now shows
a replacement in its status, then asks the others, and refuses if one handles another or has applied one. All of them can be refused.
An unreachable replica delays the command by up to 1.5 s. The test is `TestConcurrentReplacementsAtDifferentReplicasLeaveAQuorum`.

**What remains.** Two replicas that cannot reach each other during that check still both commit, as
[the script](../../knownissues/scripts/parallel-replacements-remove-majority) shows. Requiring every answer would forbid a replacement
while another replica is dead. A precondition in the command would close the gap, but needs a new format version, and was not built.

# A recovery drops a queued reload

A model tester found it. A reload during an outage was dropped after `repo recover` had lost the commit on which it was based.

**Cause, fix and cost.** As in [earlier-change-drops-later-reload](earlier-change-drops-later-reload.md). A version needs no base.

**Test.** `TestMemberLogKeepsTheLatestDecisionOfEveryHolder`.

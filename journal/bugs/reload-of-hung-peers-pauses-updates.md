# Bug 451: a reload paused all UPDATEs for 1 s per hung peer that it removed

A model tester suspected it, and a script against the real system showed it. With eight such peers, an unrelated withdrawal took 8.0 s. 8d20c4c does
not show it.

**Cause.** The reload closed the sessions one after another within its pause, and each waited for its peer to take the NOTIFICATION and close.

**Fix.** It closes them concurrently. The withdrawal then took 1.0 s, which is one such timeout within the documented pause.

**Test.** `TestReloadClosesHungPeersConcurrently`, and the script.

**Cost.** None.

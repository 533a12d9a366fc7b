# An enrolment during a switch kept the earlier key

Found by a model tester. The rollover went on asking for a key that the operator had lost.

**Cause.** An enrolment replaced only a standby, and the offered key was already active.

**Fix.** An operator's enrolment also withdraws the offered key, which is drained. One by `request_command` does not, because that runs during every switch.

**Test.** `TestEnrolmentDuringASwitchReplacesTheOfferedKey`.

**Cost.** None: a confirmation of the withdrawn key [still completes the switch](emergency-revokes-confirmed-external-key.md).

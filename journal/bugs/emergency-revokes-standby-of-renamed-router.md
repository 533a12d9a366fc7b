# Bug 294: an emergency revoked the standby of a renamed router

A model tester suspected it, and a test of the state machine confirmed it. The emergency had to publish a new key, which no view held yet.

**Cause.** The request revokes the former name's key at once. That opened the stage gate of the waiting rollover, which began its switch just before the
emergency pre-empted it. The standby then counted as compromised.

**Fix.** No rollover begins its switch while an emergency is queued.

**Test.** `TestEmergencyDuringTheStageWaitOfARenamedRouterSwitchesToItsStandby`.

**Cost.** None.

# A member whose CA was cut off returns from `done` to `purging`

A model tester found it. The deadline of an order revoked the member's keys, and its CA recorded the order's emergencies when it returned.

**Cause.** Any unfinished emergency of the order made the member `purging`.

**Fix.** An emergency that was recorded after the last revocation of the member's ordered keys does not count.

**Test.** `TestMemberStaysDoneIfItsCARecordsAnEmergencyAfterTheDeadline`.

**Cost.** None.

# An emergency had a second row, which started at a scheduled revocation

Bug 434. A model tester saw two rows of `key report` for one emergency. It repeated in 12 of 120 emergencies on one loaded core, 56 of which
directly followed `rollover start`. In a unit test, a scheduled revocation that had been unpublished for three hours made the second row `exceeded`.

Cause: an emergency also reports as stolen a key whose scheduled revocation is not published yet. That entry had the time of the scheduled
revocation, which precedes the request, so the report took it for an earlier `key revoke`.

Fix: `findRevocationCause` dates the entry no earlier than the emergency's first request. None of 120 emergencies then had two rows.

Test: `TestEmergencyDuringAnUnpublishedScheduledRevocationIsReportedFromItsRequest`. Cost: none. Stored entries keep their times.

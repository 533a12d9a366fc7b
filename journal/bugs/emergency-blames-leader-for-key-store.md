# An emergency blames the leader for a key store

A model tester found it. With the member's key store down, the command said that the repository had no leader.

**Cause.** It assumed that cause for every revocation that the CA had not published.

**Fix.** It states what it knows, that the CRL is not published, and refers to `pathseal health`, whose alarms name the cause.

**Test.** `TestRolloverTextsStateNothingThatTheRolloverDoesNotShow`.

**Cost.** None.

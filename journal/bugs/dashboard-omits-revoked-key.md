# The history showed the active key beside "Revoked"

A model tester found it. After `key revoke --as-federation`, the row had no old key, and the new one stood next to the revocation's time.

**Cause.** The rollover that replaces such a key has it only in `revoked_skis`, which the table did not show.

**Fix.** "Old key" lists every key that the rollover revoked, and the time follows that column.
If the CA was down at the revocation, its later rollover revokes nothing, so the row has neither; the Key panel has the revocation.

**Test.** `TestBrowserShowsTheKeyThatTheFederationHasRevokedAsTheOldKey`.

**Cost.** None.

# Open bug: the revocation of an earlier key ends a retirement

A model tester ran `key revoke` on a key that an earlier rollover had revoked. The 10 routes under the router's next, retired key went at once.

**Cause.** `keepsRetiredKeys` in the ledger ends all of a router's retirements or none. It would have to end those up to the named key.

**Test.** The script of this name.

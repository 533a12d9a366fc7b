# An old order absorbed a new one

Found by a model tester who reviewed the fixes of orders and emergencies. A CA had stopped in its purge, and a replica had just failed. The same command then replaced no key.

**Cause.** An order [counted as unfinished](repeated-order-replaces-keys-again.md) for as long as that CA might be running.

**Fix.** An order is over two cycles after its last revocation.

**Test.** `TestOrderWhosePurgeHasTimedOutIsNotFollowed`.

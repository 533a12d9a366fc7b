# Open bug: the fallback hides a revoked route from a fresh peer

A model tester cut off a router that had rejected a foreign peer's routes under a revoked key. Its fallback took that table unsigned, and a fresh router behind it used 20 revoked routes for five cycles. A start without a view does the same.

**Cause.** An unsigned route from another vendor has no path keys, so nothing relates it to the signed one that it replaces.

**Not tried yet.** Refusing the fallback would lose every route under a new key for one revoked route. Keeping an invalid route invalid while its unsigned replacement has the same path loses none, but does not cover the restart.

**Test.** The script of this name.

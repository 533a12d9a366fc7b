# A later order kept a pre-empted one open

A model tester overtook an order with an emergency, and gave a second order during its purge. The first stayed `purging`, and the key report called it `exceeded`.

**Cause.** A pre-empted emergency ended only when its router had no unfinished one at all.

**Fix.** It ends with the emergency that has revoked its key, and at that time. **Tests.** The script of this name, and `TestPreemptedOrderEndsWithTheEmergencyThatRevokesItsKey`.

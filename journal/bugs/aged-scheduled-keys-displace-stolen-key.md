# Bug 310: old scheduled revocations displaced a stolen key from fallback requests

A model tester suspected it, and a unit test with a simulated clock showed it. A view lists a retired key for eight days. The router then took it for a
stolen one, and it names only the latest 1,024 of those to a peer. With 1,700 signing routers, a stolen key would leave that list after about 26 of its certificate's 90 days.

**Cause.** The record of a withdrawn key did not say that its revocation had been scheduled.

**Fix.** A key that leaves the retired list by age is marked in `withdrawn-keys.json` (optional field `scheduled`), and is named after all others.

**Test.** `TestKeyThatOutlastsItsRetirementDoesNotDisplaceAStolenKey`.

**Cost and limits.** None measured. A key that leaves the list while the router is down or behind a standard cache still counts as stolen.

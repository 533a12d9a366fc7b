# `key revoke` of an earlier key ended a later key's retirement

A model tester revoked a router's first key again while routes still used its retired second one. All ten were withdrawn.

**Cause.** The ledger had one end of all retirements for each router.

**Fix.** If a later key has been revoked on schedule, the revocation ends only the retirement of the keys up to its own.

**Tests.** The script of this name, and `TestRevocationOfAKeyEndsOnlyItsOwnAndEarlierRetirements`. A replica of an earlier release still ends them all.

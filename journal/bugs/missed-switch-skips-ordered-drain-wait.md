# A missed switch skipped an order's fixed wait

Found by a model tester who reviewed the fixes of orders and emergencies. The old key of a signer with standard caches was revoked 0.3 s after its late switch.

**Cause.** The wait counted from the order's aborted switch, but the re-signs began with a recovery rollover's.

**Fix.** It counts from that switch too.

**Test.** `TestOrderedDrainWaitsFromTheSwitchOfARouterThatHasMissedIt`.

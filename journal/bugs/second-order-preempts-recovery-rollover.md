# A second order discarded the staged key of a router that had restarted

A model tester restarted a signer during an order's stage, and gave a second order. Another vendor's router lacked the new key for 0.45 cycle, and rejected every route.

**Cause.** [An order waited](second-order-discards-staged-key.md) only for another order's switch. Here a recovery rollover staged the key, or none did yet.

**Fix.** The wait follows from the deadline of the router's key, whichever rollover will replace it.

**Tests.** The script of this name, and `TestLaterOrderKeepsTheStagedKeyOfARouterThatHasMissedTheSwitch`. **Cost.** The standby stays valid for longer, within the later order's deadline.

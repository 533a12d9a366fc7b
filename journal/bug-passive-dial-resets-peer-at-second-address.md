# Open bug 332: dialling a passive peer resets BIRD at another address of its host

A model tester found this remainder of bug 316. After a restart, the dial reaches BIRD's wildcard listener, and BIRD drops the routes that it retained.
8d20c4c does not show it, but has bug 285, which needs only one passive FRR peer.

**Cause.** `hasSharedEndpoint` compares addresses, and cannot know that two belong to one speaker. Port 0 for the other peer avoids the dial.

**Not tried yet.** Storing which peers' last sessions had graceful restart, and dialling only those.

The expected-failure test is [its script](../knownissues/scripts/passive-dial-resets-peer-at-second-address).

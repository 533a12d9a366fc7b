# A restored federation forgets its trust anchor's key rollover

Bug 361, partly fixed. A model tester found it: after the repository and the trust anchor were restored from before `ca rollover trust-anchor`,
every route was unsigned, and both reported no alarm.

Cause: the new key's random label was lost with the hosts, so every validator needed another locator.

Fix: a trust anchor's label is a hash of its previous public key. The key still depends on the secret. Repeating the rollover gave the same
locator, and valid routes without a change at any member. The manual asks for a backup before the locator is sent. Cost: none.

What stays open: an operator must repeat the rollover. The restored trust anchor and replicas have the same state as if it had never started,
so they cannot tell the two cases apart. Only the validators know the new locator, and no message of theirs names it. A new message from
the caches was not tried.

Tests: `TestRepeatedAnchorRolloverReturnsToTheLostKey`, and `knownissues/scripts/restored-federation-forgets-anchor-key`, expected to fail.

# A router of v0.4.0 rejected abbreviated keys

A model tester found it. A stale router passed key communities on as path keys, and its fresh v0.4.0 peer marked 20 of 20 routes invalid, although no key was revoked.

**Cause.** v0.4.0 takes an abbreviated ID for a key that its view lacks.

**Fix.** Only a peer with the feature bit `0x40000` gets them.

**Cost.** A v0.4.0 peer cannot reject such a route after a revocation, as before the upgrade.

**Test.** `TestAbbreviatedKeysReachOnlyThePathsealPeersThatKnowThem`.

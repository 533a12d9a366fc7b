# A route server removed non-transitive extended communities

A model tester found it. A link bandwidth community did not pass between clients, against RFC 7947 section 2.2.4.

**Cause.** The encoder removed them for every external peer.

**Fix.** `Attributes.KeepsNonTransitive` keeps them between clients, and for a BMP station.

**Test.** `TestRouteServerKeepsNonTransitiveCommunitiesBetweenClients`, and `TestStationGetsBothNextHopsAndNonTransitiveCommunitiesBeforePolicy`.

**Cost.** None.

# peer_lacks_packed_format missed routes that became packed while unsigned

Bug 105, found by a model tester.

**Symptom.** A standard BGPsec peer kept 100 routes unsigned without an alarm, if they became packed while the router had no key.

**Cause.** Such a route needs no new UPDATE, and only an announcement recorded the format as the cause.

**Fix.** Skipping the route records it too, whatever made it unsigned before.

**Test.** `TestRoutesThatBecomePackedWhileUnsignedCountAsUnconvertible`.

**Cost.** None.

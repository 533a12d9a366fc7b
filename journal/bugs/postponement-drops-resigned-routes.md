# Bug 453: an emergency's pause extended the postponement of needed re-signs

A model tester suspected it, and a script against the real system showed it. It is a remainder of bug 440. During an unrelated emergency and the
origin's scheduled rollover, `key revoke` ended the second hop's key. The third hop, cut off from its caches, held the re-signs, and its peer still
lacked 5,905 of 10,000 routes after 12 s. 8d20c4c shows it too.

**Cause.** `reviewPostponement` took the pause for the arrival of re-signs, so an idle router kept postponing for up to 0.05 cycle.

**Fix.** Only received re-signs extend a postponement. The longest outage was then 0.1 s, as with the caches connected.

**Test.** `TestEmergencyDoesNotExtendAPostponement`, and the script.

**Cost.** Rollovers that an emergency interrupts coalesce less, so a route can be signed more often.
A model tester measured it (463): five rollovers on one path that started during a pause sent 2.4 to 3.4 UPDATEs per prefix instead of 1.0 to 1.2,
and lost no route.

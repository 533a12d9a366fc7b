# A restarted v0.4.0 peer delayed advertising

A model tester restarted a router beside a v0.4.0 peer that withheld End-of-RIB after a restart of its own. The router advertised nothing for 60 s.

**Cause.** [It awaited the table](paused-peer-exposes-provisional-routes.md) of every peer that had not announced a deferral, which v0.4.0 cannot.

**Fix.** The feature bit `0x800000` says that a router would announce it. A peer without the bit counts as finished after a second without growth.

**Cost.** A v0.4.0 peer that pauses during its table can expose provisional routes, as in that release.

**Test.** `TestPeerThatAnnouncesNoDeferralMayWithholdEndOfRIB`.

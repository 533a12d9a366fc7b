# A BMP station took two sessions for one

A model tester found it. With two sessions to one address, the Peer Down of one removed the other's routes at the station.

**Cause.** Every per-peer header had the type 0 and the distinguisher 0.

**Fix.** A session whose address another one has at its start is a Local Instance Peer (RFC 7854 section 4.2), with the lowest free distinguisher. Other sessions look as before.

**Test.** `TestStationTellsSessionsWithOneAddressApart` fails without the fix.

**Cost.** None.

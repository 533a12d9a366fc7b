# Bug 371: a standby's change of a member's ASNs was lost

A model tester suspected it in the fix of bug 268, and a test showed it. `federation certify --replace --additional-asn` ran in a standby's
directory. The active trust anchor then changed only the prefixes, and the takeover discarded the ASN.

**Cause.** Lists were merged only into a stored certificate that was later than the published one.

**Fix.** An unpublished earlier certificate for the same key also supplies each list that it has set later than the published one.

**Test.** `TestASNChangeOfAStandbySurvivesALaterPrefixChange`.

**Cost.** None.

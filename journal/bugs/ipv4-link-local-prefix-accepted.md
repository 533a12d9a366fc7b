# IPv4 link-local prefixes were accepted

Bug 101, found by a model tester.

**Symptom.** A customer's 169.254.0.0/16 and 169.254.7.0/24 were installed and exported.

**Cause.** `isUnicastPrefix` tested for link-local prefixes only in IPv6.

**Fix.** It rejects those within 169.254.0.0/16 too, and the lab's generator skips that block.

**Test.** `TestUnusableNextHopsAndPrefixesAreRejected`.

**Cost.** None.

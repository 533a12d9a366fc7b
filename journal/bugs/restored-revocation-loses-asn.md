# A restored revocation had ASN 0

Bug 279. A model tester found it by reading, and a test showed it. A key that only the repository's own entries named had ASN 0 once a
returning replica had restored its revocation.

**Cause.** The ASN was in `key_published`, which is not restored.

**Fix.** A restored entry without an ASN takes that of its key in the earlier ledger.

**Test.** `TestRestoredRevocationKeepsTheASNOfItsLostPublication` fails without the fix.

**Cost.** None.

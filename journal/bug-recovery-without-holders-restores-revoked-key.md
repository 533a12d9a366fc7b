# Open bug: a recovery makes a revoked key valid while its CA is down

Bug 283. A model tester reproduced two remainders of bug 3 on running processes, at a router that had not seen the revocation. (a) The key
is `valid` while every replica with the revocation is down. (b) It stays so after their return if a standby CA published in between and has
stopped too.

**Cause.** `repo recover --without` started from a disk that lacks the revocation, after three replicas had failed.

**Why it stays.** In (a) no running process has the revocation. In (b) the ledger gets it back, but validators refuse the lost publication
point, whose manifest number is lower, and only a CA of that member can sign a later one. Caches drop a key only with the trust anchor's
signature, which `key revoke --as-federation` gives. The trust anchor could sign that by itself; this was not built, because it follows no
member's entries.

**Test.** The expected-failure scripts [for (a)](../knownissues/scripts/recovery-without-holders-restores-revoked-key) and [for
(b)](../knownissues/scripts/standby-publication-outdates-restored-revocation).

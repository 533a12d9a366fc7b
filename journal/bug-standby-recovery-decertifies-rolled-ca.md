# After a recovery, a standby trust anchor withdrew a member that had replaced its CA key

Bug 363. A model tester found it: the active host was lost, and the repository recovered from before a member's `ca rollover`. The member's
routes were unsigned until it was certified again.

Cause: the standby restored the end of the old key from its ledger copy, but only the active host had stored the new key's certificate.

Fix: a standby stores the published certificate of a rolled key whenever its ledger copy changes, unless a revocation is pending in its
directory. It does not copy first enrolments, since `federation certify` would then refuse its repetition on that host.

Test: `TestStandbyAnchorStoresCertificateAfterMemberRollover`. Cost: a standby reads its directory after each change of the ledger,
and the publication point after each rollover. The copy follows the entry by about 0.2 s; a loss of all replicas in between needs `federation certify`.

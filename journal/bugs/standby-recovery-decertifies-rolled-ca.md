# After a recovery, a standby trust anchor withdrew a member that had replaced its CA key

Bug 363. A model tester found it: the active host was lost, and the repository recovered from before a member's `ca rollover`. The member's
routes were unsigned until it was certified again.

Cause: the standby restored the end of the old key from its ledger copy, but only the active host had stored the new key's certificate.

Fix: a standby stores the published certificate of a rolled key whenever its ledger copy changes, unless a revocation is pending in its
directory. It does not copy first enrolments, since `federation certify` would then refuse its repetition on that host.

Test: `TestStandbyAnchorStoresCertificateAfterMemberRollover`. Cost: a standby reads its directory after each change of the ledger,
and the publication point after each rollover. The copy follows the entry by about 0.2 s; a loss of all replicas in between needs `federation certify`.

Open: so does a standby that was down from before the rollover until the recovery. No surviving trust anchor or replica then knows the new key,
and the member has destroyed the old one. In a run its routes stayed valid, but its CA could not publish until `federation certify --replace`; see
[the script](../../knownissues/scripts/absent-standby-locks-out-rolled-ca).

Failed attempt: a CA without a certificate wrote its finished rollover's record again in phase `revoke`, since the old key has signed that succession.
The repository accepted records without a lease or a certified key, and the trust anchor took the old key's `.revoked` certificate as the basis for the
successor. The script still ended at `ca_not_certified`; the remaining obstacle was not identified. The attempt also lets a key whose end was
acknowledged, perhaps after a leak, name a successor: no survivor can tell the real succession from one signed later. It was undone.

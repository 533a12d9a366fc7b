# An exhausted ledger reserve refused emergencies and quarantines

Bug 282. A model tester found it by reading, and a test showed it. With the quota and its reserve used, the ledger refused every emergency,
quarantine and decommissioning, and the end of an emergency that it had recorded.

**Cause.** Only the revocation of a known key was exempt.

**Fix.** The ledger also admits the end of a recorded emergency and, for a router that has activated a key, one emergency per activation or
other sign of compromise, and a quarantine or decommissioning that is not in effect. Repeating one takes an entry that the quota bounds. A
TLS revocation's entry has no such bound and is still refused; nodes enforce its CRL regardless. A member issues its own TLS
identities without any entry, so exempting their revocations would let it grow every replica's ledger without limit.

**Test.** `TestExhaustedReserveAdmitsOneEmergencyAndWithholdingOfAnActiveRouter` fails without the fix.

**Cost.** A few entries per key and router beyond the reserve.

That refusal breaks no promise. Only `admitTLSRevocations` creates such entries, and it ignores a refusal, so the CRL is stored and distributed.
`tls revoke` waits for the CRL, not for the entry, and the key report does not read it. The manual states the limit. This is from the code, not from a run.

# A damaged TLS key replaced its intact copy at the other hosting process

Found by a model tester.

**Symptom.** After one inverted bit in a member's `tls-authority.json`, no process had the key.

**Cause.** The check of an authority directory only parsed that file.

**Fix.** It also compares the key with the certificate, and verifies the certificate's signature. A trial leaf would have made an expired authority count as damaged. Damage to the roots, the locator or the RPKI certificate that leaves them parsable can still pass; none of them is a secret.

**Test.** `TestDirectoryCheckDetectsAnInvertedBitInTheTLSAuthority`.

**Cost.** One signature verification per change of the files.

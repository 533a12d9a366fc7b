# A removed prefix blocked a member's reloads

**How it showed.** `TestWithheldROAKeepsNoDeletedROAOfAnotherOrigin` failed once under load: its reload was refused with "ROA prefix is outside the resources".

**Cause.** Since memberships renew themselves, a CA stores the published certificate in `certificate_file`. After the federation had removed a prefix, the member's unchanged ROA
for it was outside that file, and every reload was refused, also one that deleted another ROA or a router. The test met this only if a second passed between the two certificates.

**Fix.** A reload checks only the ROAs that are new since the last load, unless the operator has installed a newer certificate. The others stay withheld under `roas_not_covered`.
Not storing a smaller certificate was rejected: the file would then expire. `TestROAOfARemovedPrefixBlocksNoReload` fails without the fix.

A review found the same for a removed additional ASN: its `[[router]]` and `[[aspa]]` tables blocked every reload. Unchanged ones are now accepted too
(`TestRouterAndProvidersOfARemovedASNBlockNoReload`).

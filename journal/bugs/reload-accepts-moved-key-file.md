# A reload accepted another `key_file`

Bug 167, found by a model tester.

**How it showed.** After the authority's files had moved and a reload had succeeded, `tls revoke` was never published.

**Cause.** `selectFixedSettings` omitted `KeyFile`, so the CA accepted the setting and kept using the former directory.

**Fix.** The reload is refused, as the manual says.

**Options.** Following the change would need the TLS revocation's publisher and the key ring to switch directories together.

**Test.** `TestReloadRefusesAnotherKeyFile`.

**Cost.** None.

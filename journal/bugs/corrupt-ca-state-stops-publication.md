# One inverted bit in a CA's state file stopped its publication

Found by a model tester.

**Symptom.** A bit of a field name in `publication.json` was inverted. The CA kept its lease and never published again, and no message named the file.

**Cause.** The file was still valid JSON, and had no checksum.

**Fix.** Every state file of a CA has the SHA-256 of its state. On a mismatch the CA refuses to start and names the file, so its standby takes over.

**Test.** `TestNoInvertedBitChangesTheStateOfAStateFile`.

**Cost.** The new field `checksum`, which earlier releases ignore. A file without it is not verified, and one that is edited by hand must lose the field.

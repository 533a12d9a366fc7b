# A crash left a copy of the CA's key

Bug 277. A model tester showed this remainder of bug 51 with a planted temporary file beside `key_file`, which no start removed.

**Cause.** Daemons cleaned only their data directories.

**Fix.** A CA removes the temporary copies of `key_file` at its start.

**Test.** `TestStartRemovesTemporaryCopyOfKeyFile` fails without the fix.

**Cost.** None.

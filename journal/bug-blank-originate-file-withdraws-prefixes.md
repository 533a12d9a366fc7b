# A blank originate_file withdrew all own prefixes at a restart

Bug 81, found by a model tester.

**Symptom.** 100 of 100 prefixes were withdrawn, and `health` showed no alarm.

**Cause.** A start only logged the blank file.

**Fix.** The router stores the last list, uses it if the file is blank at a start, and raises `originate_file_blank`. Refusing
the start was rejected, because it stops the transit routes too. Without a copy, as at the first start of this release, the blank
file is still only logged.

**Test.** `TestStartWithABlankOriginateFileKeepsTheLastPrefixes`.

**Cost.** The new file `originate-file.v1`, written when the list changes.

**What remains.** Without a copy the prefixes are withdrawn: [the script](../knownissues/scripts/blank-originate-file-without-copy). The router then has
no list of them, and peers do not send a router its own routes. Withholding End-of-RIB would only postpone the withdrawal until their retention ends.

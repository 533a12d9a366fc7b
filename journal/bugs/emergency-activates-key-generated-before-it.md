# An emergency activated a key that was on the external router before it

Bug 147, found by a model tester.

**How it showed.** `request_command` had generated the next key but not returned when an emergency started. The emergency switched to that key.

**Cause.** The CA enrolled the command's output without asking what had happened since its start.

**Fix.** The output is discarded, and the command repeated at once, if an emergency was requested while it ran.

**Options.** Comparing the times of the two would discard every key after an emergency that a wrong clock had dated ahead, so the CA
compares the ID of the latest emergency.

**Test.** `TestKeyOfARequestCommandThatPrecedesAnEmergencyIsNotCertified`.

**Cost.** Such an emergency waits for a second run of the command.

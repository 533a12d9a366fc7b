# FORT 1.5.4 stopped following the repository

Bug 37. A model tester found it. As a server it loaded neither deltas nor the snapshot once the notification no longer listed its next
delta.

**Cause.** The defect is FORT's: it loads the snapshot only if the list is empty. RFC 8182 requires Pathseal to shorten the list.

**Fix.** A client whose User-Agent starts with `fort/1.5` gets a notification without deltas, which the RFC allows. Doing that for everyone,
or changing the session, would cost every validator a snapshot. A FORT with another `--http.user-agent`, or another affected version, is not
recognized.

**Test.** `TestNotificationForFORTListsNoDeltas` fails without the fix, and the script passes with FORT 1.5.4.

**Cost.** That FORT loads the whole snapshot whenever the serial has changed.

# A replacement in an outdated directory removed a later prefix

Bug 268, found by a model tester. `federation certify --replace --additional-asn` in a standby's or restored directory removed a prefix that
the active trust anchor had added, and its route was lost.

**Cause.** The command copied an omitted list from the local certificate, and the new notBefore made that list the latest decision.

**Fix.** The serial number of such a certificate says when each list was last set. The trust anchor takes a kept list from any certificate
of the member that set it later, also one of the previous key, and issues the result. Reading the repository in the command was the other
option; a restored directory does not know its address. A plain flag would lose the first of two commands that precede a publication.

**Test.** `TestReplacementInOutdatedDirectoryKeepsThePublishedList`.

**Cost.** Such a serial has 64 random bits. The response file still has the outdated list; the member's CA follows the published
certificate.

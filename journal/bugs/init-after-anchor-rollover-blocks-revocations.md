# A new repository refused the trust anchor's successions

Bug 350, found by a model tester. After a replacement of the trust anchor's key and the loss of all disks, `repo init` gave a repository that
confirmed no `federation revoke` and lacked the locator's URL.

**Cause.** It took the current certificate for the first, so the successions led back to a known key. Their refusal covered the TLS update too.

**Fix.** For a later key, `repo init` reads the successions beside the certificate and stores the whole chain, or fails and names the file.

**Test.** `TestInitWithALaterAnchorKeyStoresItsSuccessions` fails without the fix.

**Cost.** One more file to copy. A repository that an earlier release created in that way must be created again.

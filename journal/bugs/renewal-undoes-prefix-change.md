# A renewal in an outdated directory undid a change of prefixes

Bug 108, found by a model tester.

**How it showed.** `federation renew` in a standby's or a restored directory certified a removed prefix again, and the added one
lost its ROA.

**Cause.** The renewal copied the resources of the local file, and the later notBefore won.

**Fix.** A renewal keeps the notBefore of the certificate that it renews, so that date orders only changes of resources. For a
renewal of an outdated certificate, the trust anchor issues one with the latest resources and the new expiry. A clock that is
ahead is now recognized by notAfter too.

**Options.** A marker file beside the renewal would not be atomic with it, nor be in backups. A refusal would need the repository,
which a restored directory does not know.

**Test.** `TestRenewalInOutdatedDirectoryKeepsPublishedPrefixes`.

**Cost and limits.** A renewed certificate's validity spans more than 18 months. The response of such a renewal still has the
outdated resources; the member's CA follows the published certificate.

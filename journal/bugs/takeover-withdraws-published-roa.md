# A CA with an older certificate file withdrew published ROAs

Bug 106, found by a model tester.

**How it showed.** After a takeover or restore, the ROA of a later prefix went, and a router of a later ASN got no key.

**Cause.** The key ring preferred `certificate_file` to the published certificate of the same key. A restored host also published
the ROAs of its outdated configuration.

**Fix.** A member's CA issues under the published certificate. A reload with an unchanged certificate file also accepts what the
published one covers. A start without the previous holder's data directory keeps the published ROAs until a reload, as a standby
does.

**Options.** Choosing the later certificate by date fails for a renewal from an outdated directory. Writing the published one to
the file would destroy one that is installed but not yet published.

**Test.** `TestRestoredCAUsesThePublishedCertificate`, `TestRestoredCAKeepsROAsThatItsFileLacks`.

**Cost.** A ROA change that is made together with the loss of the data directory needs a reload; `config_differs` says so.

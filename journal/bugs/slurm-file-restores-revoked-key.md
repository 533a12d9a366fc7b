# The SLURM file restores a revoked key

A model tester found it with rpki-client and StayRTR. When the key's CA published its CRL, the filter left the file at once, and StayRTR announced the key again until rpki-client's next run.

**Cause.** The file listed a member's revocation only while the certificate was published, but a validator's output is older than the file.

**Fix.** An unscheduled revocation stays until its certificate has expired. A scheduled one that was listed, because it preceded the withdrawal, stays for 15 days,
which outlasts a manifest. Listing all scheduled ones would add a filter for every rollover.

**Test.** `TestSLURMFilterOutlastsTheWithdrawalOfItsCertificate`. The black-box check of the file expected only the federation's revocations. It now requires every
unscheduled one, and that each listed key is revoked.

**Cost.** One filter of about 170 bytes for each emergency's key for up to 97 days, so about 2 MB after an order for 6,000 routers.

# An outdated directory issued credentials under a retired root

Bug 290. A model tester found it: on a standby with the old `tls-authority.json`, `tls issue` replaced working credentials with ones that
every node refuses. `ca restore` of a backup from before the replacement did not say that the CA could not start.

Cause: nothing compared the authority's root with the published retirement, and `ca restore` did not check the TLS credentials.

Fix: `tls issue`, `federation certify`, `federation renew` and `member install` are refused if the directory's `ca.pem` or
`tls-published.pem` has that retirement. `replace-tls-root` is not, since it is the answer to a leaked root. `ca restore` applies the checks
of `config check`.

Test: `TestOutdatedAuthorityIssuesNothingUnderARetiredRoot`, `TestRestoreNamesUnusableCredentials`. Cost: none. A directory in which neither
file has the retirement cannot know of it.

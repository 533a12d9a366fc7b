# An invalid `ca.toml` redirected `federation certify`, and `repo init` ignored `members_directory`

Bug 406, a remainder of 354. A model tester configured another `members_directory` and misspelled an unrelated key. `certify` succeeded
in `DIR/members`, which the trust anchor never read. After a trust anchor rollover, `repo init` did not find the key successions.

Cause: the lookup treated an invalid file as an absent one, and `repo init` did not use the lookup.

Fix: `FindMembersDirectory` decodes only its three keys. If they do not name the directory and the file is invalid, the commands fail.
`revoke` warns and continues in the default directory, so the TLS revocation is still recorded. `repo init` uses the same lookup.

Tests: `TestInvalidConfigDoesNotRedirectFederationCommands`, `TestRepoInitReadsTheConfiguredMembersDirectory`.

Cost: a syntax error in `ca.toml` now stops `certify`, `renew`, `members` and `replace-tls-root`, also with the default directory.

# The `federation` commands ignored `members_directory`

Bug 354. A model tester set it to another directory than `members`. `federation certify` succeeded, and the member was never published.

Cause: the commands take a directory and no configuration, and always wrote to `DIR/members`.

Fix: they read `members_directory` from `DIR/ca.toml`. `config check` refuses a configuration whose directory they would not find.

Test: `TestFederationWritesToTheConfiguredMembersDirectory`. Cost: none.

Open: the daemon still starts with such a configuration in another file. Refusing that would stop a working standby at its upgrade.
`knownissues/scripts/commands-ignore-members-directory` is expected to fail.

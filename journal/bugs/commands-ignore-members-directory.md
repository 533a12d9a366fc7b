# The `federation` commands ignored `members_directory`

Bug 354. A model tester set it to another directory than `members`. `federation certify` succeeded, and the member was never published.

Cause: the commands take a directory and no configuration, and always wrote to `DIR/members`.

Fix: they read `members_directory` from `DIR/ca.toml`. `config check` refuses a configuration whose directory they would not find.

Test: `TestFederationWritesToTheConfiguredMembersDirectory`. Cost: none.

Second fix: `ca run` started with such a configuration in another file, and now refuses it too. The objection had been that this stops a
working standby at its upgrade, but the upgrade guide begins with `config check`, which already refuses that file. An invalid `DIR/ca.toml`
beside the daemon's own file prevents no start, since the commands then fail by themselves.

Test: `TestTrustAnchorStartsOnlyWithTheMembersDirectoryOfTheCommands`. Cost: such a trust anchor needs a corrected file before it starts.

# Bug 121: the first backup restored no members directory

A model tester restored a trust anchor's backup from before the first enrolment. It could then list and revoke no member.

- Cause: the restore created the directory only as the parent of a member's file.
- Fix: it always creates `members_directory`.
- Test: `TestBackupWithoutMembersRestoresTheMembersDirectory`.
- Cost: none.

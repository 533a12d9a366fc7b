# A recovery forgot a retired key

Bug 8. A model tester found it.

A recovery drops a key from the retired list.

Cause: the list needs `key_withdrawn`, which only the repository wrote, and only for a certificate that it had held.

Fix: a CA or a returning replica restores that entry for a key that was revoked on schedule and that the recovered ledger has never seen published.
Listing such a key at its `key_revoked` would have changed how entries are applied, and replicas of different releases would have diverged.

Test: `TestMemberRestoresRetiredKeysAndRevocationsByTheFederation`. Cost: the time of that withdrawal is the member's word.

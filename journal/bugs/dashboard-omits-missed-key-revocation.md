# The dashboard lacked `missed revocation`

Bug 169. A model tester found it. It showed after `key revoke --as-federation` with the member's CA down.

**Cause.** The label came only from the holdouts of finished rollovers.

**Fix.** A stale view that is older than the ledger's latest revocation of a compromised key or a member gets it too.

**Test.** `TestStaleViewOlderThanACompromiseHasMissedARevocation` fails without the fix. The bug's script
failed before and passes.

**Cost.** None. A member's dashboard knows only its own network's revocations.

# Bug 258: a slow key store shortened a key's reported use

A model tester found it. After `fsync` hung for 15 s during a delivery, `key report` ended the previous key's use 15 s early.

**Cause.** The router took the activation time before it wrote the key, and signed with the previous one until afterwards.

**Fix.** The first selection after a delivery corrects that time if it is over 1 s early.

**Test.** `TestActivationTimeFollowsASlowWrite`. The tester's script now shows 0.0 s.

**Cost and limits.** One more write after a slow one. A router that crashes between the two finds both keys in its store, and then
takes the time of its restart (`TestActivationTimeFollowsACrashBeforeTheSwitchIsSaved`). Unless its CA has seen the switch, the downtime counts
as use of the previous key.

# A hosting process confirmed keys that it lacked

Found by a model tester.

**Symptom.** With a member's `rpki-key.pem` missing or empty at the standby, no alarm was raised and nothing was sent. The key was lost with the active host.

**Cause.** A standby never read that key, and replication compared only versions and times of modification.

**Fix.** Each scan checks the directories whose files have changed. A process with a damaged copy raises `hosted_ca_failed` and reports it, and the other one sends its own. An active process then restarts that member's CA from the standby's copy, which is as current as at a takeover.

**Test.** `TestHostingProcessesRepairEachOthersCopyOfAMembersKeys`.

**Cost.** Four more `stat` calls per member and scan, and the optional field `file_error`. Damage that changes neither a file's size nor its time shows only after a restart.

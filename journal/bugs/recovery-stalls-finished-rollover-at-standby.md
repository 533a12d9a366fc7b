# After a recovery, a standby raised `ca_rollover_stalled` for a finished rollover

Bug 445. A model tester found it: the backup preceded `--finish`, and the standby was restarted after the recovery.

Cause: the active CA wrote only an unfinished record again in a new epoch, so the repository kept the recovered phase.

Fix: it also writes a finished one, once only that rollover's new key is certified.

Test: `TestActiveCARestoresTheEndOfItsRolloverInNewEpoch`. Cost: one request for each start and epoch.

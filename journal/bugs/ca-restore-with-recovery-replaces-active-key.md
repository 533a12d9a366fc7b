# A CA without its disk replaced the active key after a recovery

Found by a model tester. The CA got its lease before the caches had returned the log, and took the router's key for a lost one.

**Cause.** Its record was from the backup, two rollovers old. Even when the key's certificate returned, only the router's first answer was compared with the keys.

**Fix.** If the record precedes the repository's epoch and the router's key is unknown, no rollover starts by itself during the republication period. A certificate that returns is compared with the router's history.

**Test.** `TestRecordFromABackupWaitsForTheReturnOfTheRoutersKey`.

**Cost.** If no holder has the key, its replacement starts up to 30 s later. A holder that returns after that is too late.

# Bug 119: a backup lacked the TLS authority

A model tester moved `key_file` away from `tls-authority.json`. `ca backup` exited with 0, and the restore had no TLS authority.

- Cause: every missing file counted as optional.
- Fix: the backup fails, and writes nothing, unless the authority beside `key_file` loads. A search of other directories was rejected: the CA itself
reads only that one.
- Test: `TestBackupFailsWithoutTheTLSAuthority`.
- Cost: such a layout must be corrected before the next backup.

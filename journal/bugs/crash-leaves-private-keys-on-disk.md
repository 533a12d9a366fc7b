# A crash left private keys in a temporary file

Bug 51, found by a model tester.

**How it showed.** A CA that was killed during a save kept `.routers.json.tmp*` for good, with the key that its router later
signed with.

**Cause.** Temporary files have random names, and nothing removed them.

**Fix.** Every daemon removes them from its data directory once it has the lock. Commands remove those of `tls-authority.json`
under the authority directory's lock.

**Options.** Removing them in `LockDirectory` would race with the CA's unlocked writes to the authority directory.

**Test.** `TestStartRemovesTemporaryFilesOfInterruptedWrites`.

**Cost and limits.** None. For a copy beside `key_file`, see [bug 277](crash-leaves-copy-of-ca-key.md).

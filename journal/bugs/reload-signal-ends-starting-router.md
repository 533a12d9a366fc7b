# SIGHUP ended a starting daemon

Bug 82, found by a model tester.

**Symptom.** A router that was loading 950,000 prefixes exited with status 129.

**Cause.** The handler was installed after the files were loaded.

**Fix.** The `run` command of every role installs it first, and the daemon reloads once it runs. That also holds while a CA
changes its role. Ignoring the signal was rejected, because the file may have changed after it was read.

**Test.** `TestReloadSignalDuringStartIsHandledOnceTheDaemonRuns`.

**Cost.** None. The milliseconds before the command line is parsed remain without a handler.

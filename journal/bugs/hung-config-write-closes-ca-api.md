# Bug 419: a hung write closed a successor's API for 5 s

A model tester found it in an unreleased fix of bug 336. A standby whose fsync hung reloaded a change and took over. Its API refused
connections for 4.9 s.

**Cause.** The role change waited for the task that saved the loaded settings.

**Fix.** That fix is undone, so the task and its file no longer exist. The tester's script passes.

**Test.** None is kept. The script delays `fsync` with strace, and a Go test has no means to block that call in a running CA.

**Cost.** [Bug 336](rolling-restart-ignores-configured-freeze.md) is open again.

# A command with a background child counted as failed

Bug 145. A model tester found it. A `switch_command` that started the re-advertisement in the background and exited with 0, as the manual
allows, was repeated without end.

## Cause

The child kept the output pipes open, so `exec.Cmd.Run` returned `ErrWaitDelay`.

## Fix

The CA reads the pipes itself, waits a second for their end, and then goes by the exit code. It keeps draining them. Only ignoring
`ErrWaitDelay` would close them, and the child's next write would end it with SIGPIPE.

## Tests

`TestCommandSucceedsWhileItsBackgroundChildContinues` failed before the fix. The tester's script passes.

## Cost

Two descriptors and three goroutines for as long as such a child runs.

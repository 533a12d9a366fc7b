# An external router's command outlived a killed CA

Bug 146, found by a model tester.

**How it showed.** A CA was killed during a slow `switch_command`. The restarted CA repeated the switch, an emergency revoked that key,
and the first command then switched the router back to it.

**Cause.** Only the CA itself killed the command's process group. A paused CA had the same effect.

**Fix.** Each command has a watchdog: a copy of the program that reads heartbeats from a pipe, and kills the group when the pipe
closes or is silent for half a lease, and at least a second.

**Options.** A parent-death signal reaches only the direct child, not a script's `ssh`, and misses a pause. With the watchdog as
the group's leader, a command such as `exec timeout ...` would leave the group.

**Test.** `TestCommandAndItsChildrenEndWithADeadOrPausedCA`.

**Cost.** One more process for each running command. A kill between the command's start and the first heartbeat, the next system
call, is not covered; nor is work that the command has already handed to the router.

# The lab's relay ended healthy BFD sessions

Found in the [full-size run](../where-the-time-goes.md#bfd-at-full-size): 58 sessions without a fault ended during the job, and 24 during the audit. [Excluding a worker's pauses](paused-host-ends-sessions.md) did not stop it.

**Cause.** Each supervisor relayed BFD on goroutines of its own process, at ordinary priority. That process also runs the BGP proxies and, in a lab with several hosts, the host's part of the audit.
The workers at both ends kept running, so they rightly counted the relay's delay as silence.

**Fix.** A child process, `pathseal-lab-bfd`, owns the UDP sockets. It starts like a router's BFD worker, but at niceness -20, and ends when its standard input closes.
A partition's request returns once that process has applied it. BFD's timers and the audit are unchanged.

**Cost.** One process of 20 MB for each supervisor of a lab with BFD. Without `CAP_SYS_NICE` it keeps the supervisor's priority.

**Tests.** `TestBFDIsRelayedWhileTheProcessOfTheSetIsStopped` fails without the fix. `TestBFDIsDroppedUntilTheLastBlockIsRemoved` covers partitions.

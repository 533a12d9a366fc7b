# The lab's relay ended healthy BFD sessions

Found in the [full-size run](../where-the-time-goes.md#bfd-at-full-size): 58 sessions without a fault ended during the job, and 24 during the audit. [Excluding a worker's pauses](paused-host-ends-sessions.md) did not stop it.

**Cause.** Each supervisor relayed BFD on goroutines of its own process, at ordinary priority. That process also runs the BGP proxies and, in a lab with several hosts, the host's part of the audit.
The workers at both ends kept running, so they rightly counted the relay's delay as silence.

**Fix.** A child process, `pathseal-lab-bfd`, owns the UDP sockets. It starts like a router's BFD worker, but at niceness -20, and ends when its standard input closes.
A partition's request returns once that process has applied it. BFD's timers and the audit are unchanged.

**Runs.** The lab is `continental` at scale 0.02 with 8,000 prefixes and `--all-signing`: 120 routers on two loopback hosts, confined after convergence, on a shared machine.
The table counts the routers' log lines of an expired detection time, without any fault.

| Load | Before | Own process at niceness -5 | At -20 (chosen) |
|---|---|---|---|
| Two or three audits on two cores | 51, 0 | 0 | 0 |
| 45 s of an audit on two cores, beside six busy processes; builds in turn | 1,063, 901, 875 | Not run | 0, 0, 5 |
| 100 s of `bench failures --no-faults` with 40 rollovers on one core | 4,672 | 377 | 0 |

The wrong guess was that a router's worker's niceness suffices. The relay carries the packets of all workers, and its threads then waited over 40 times as long as they ran.
The jobs of the last two rows did not finish in their time. **The five failures were not traced**; each host had about a quarter of a core for 60 routers.

**Cost.** One process of 20 MB for each supervisor of a lab with BFD. Without `CAP_SYS_NICE` it keeps the supervisor's priority.

**Tests.** `TestBFDIsRelayedWhileTheProcessOfTheSetIsStopped` fails without the fix. `TestBFDIsDroppedUntilTheLastBlockIsRemoved` covers partitions, and `TestBFDProcessRaisesItsPriority` the niceness.

# Bug 260: a restart with BFD made a loaded FRR drop the routes

A model tester found it, in 4 of 12 restarts on loaded cores.

**Cause.** AdminDown left together with the end of the TCP connection. If FRR handles it first, it sends a Cease and retains nothing.

**Fix.** The BFD worker keeps its sessions up for 0.4 s after the router has stopped or died. That is within the 0.5 s that Pathseal peers
allow if AdminDown is lost. A restarted router with BFD starts BGP after 0.6 s, so that the old worker cannot end a new session.

**Test.** `TestBFDOutlastsTheSessionsOfAClosedSpeaker`. With SIGKILL the tester's script saw no Cease in 12 restarts. With SIGTERM it
pauses bgpd until the router has exited, which now includes the delay, and it still fails. With a fixed pause of 250 ms instead,
FRR sent 7 Ceases in 12 restarts before the fix and none after it.

**Cost.** With BFD a stop takes 0.4 s longer, and a restart up to 1 s. No delay covers every stall of bgpd, so the manual names FRR's setting.

**What remains.** If bgpd's I/O thread is stalled until 1 s after the router's exit, FRR drops the route:
[the script](../../knownissues/scripts/stalled-frr-drops-routes-after-bfd-stop), 3 of 3 runs, and not without BFD. A longer delay only needs a longer stall,
and without AdminDown BFD times out. Keeping BFD up for the whole retention would need a handover of its sessions to the next process, which was not tried.

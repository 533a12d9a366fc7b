# A paused host ended healthy sessions

BFD ended sessions without a fault 58 times at full size, mostly on two hosts, and 24 times during table dumps ([the run](../where-the-time-goes.md#bfd-at-full-size)). On one core, 240 routers logged 174 expired hold timers.

**Cause.** BFD and the hold timer both read the socket before they expired. But a pause of the host also stops a peer on that host, and the delivery of packets. Whichever side resumed first found nothing, and ended the session.
A pause of 3 s showed that for BFD on real processes. No trace shows how many of those failures this explains.

**Fix.** BFD's detection time omits each delay of the worker beyond a tenth of an interval. A first version omitted all of it, with the worker's own computing, and so could stay just short of the end for ever. A hold timer that fires late waits as long again, once, for at most a third of the hold time.
As precautions without a measurement, the worker locks the pages that it has used, where it may, and a KEEPALIVE needs no allocation. Neither ever waited for the table.

**Not fixable.** A peer on another host cannot tell a worker that is silent for the detection time, or a router that is silent for the hold time, from a failed one. The 240 routers did not run for 90 s.

**Cost.** Each late wake-up delays the detection of a real failure by as much.

**Tests.** `TestPauseOfBothWorkersIsNoFailureAndSilenceAfterItIs`, `TestRunningEndpointDetectsSilence`, `TestHoldTimerWaitsForAPeerThatWasPausedWithTheProcess`, and the script of this name.

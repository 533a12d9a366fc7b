# Bug 126: read commands failed at the moment of a takeover

A model tester saw 44 of 502 read commands fail during 40 takeovers.

- Cause: a CA closes its listener while it changes its role, and reads were not repeated.
- Fix: a read from a network with several CAs is repeated for up to 2 s, and `ca status` once after a refused or closed connection. Waiting for the
whole lease would stall the dashboard.
- Not covered: members' CAs that are read by address with the federation's credentials.
- Test: `TestReadsAndUpdatesReachTheSuccessor`.
- Remainder, fixed later: on loaded cores, 2 of 214 `ca status` commands failed with a broken pipe and a closed idle connection. Any transport error but
a timeout is now repeated (`TestQueryIsRepeatedAfterAnyTransportErrorButATimeout`).
- Cost: with a CA down, a read can fail up to 2 s later.

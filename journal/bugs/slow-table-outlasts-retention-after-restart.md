# A slow table outlasted the peers' retention

A model tester found it. A restarted router withheld End-of-RIB while a table arrived on a slow link. Its customer dropped the prefixes that only that table had, for up to 83 s.

**Cause.** The restarted router measured progress by its input, and the peer by replaced routes.

**Fix.** A connected Pathseal peer counts as making progress until its End-of-RIB, which it sends within a cycle by itself. The deadline of two cycles less the hold time stays.
A progress message was the other option; it would say nothing that the open session does not.

**Test.** `TestRetentionLastsWhileAPathsealPeerWithholdsEndOfRIB` fails without the fix.

**Cost.** A route that has ended during a peer's restart can stay until that peer's End-of-RIB, instead of two restart times.

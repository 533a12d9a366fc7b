# An overloaded leader's refusal went to every replica

A model review found it in the fix of the [leader's collapse](../where-the-time-goes.md#the-refusal-on-real-processes).

**Cause.** A client took the refusal of its repeated request for a failure of one replica, and tried all others at once, each over a new connection.
With none left it gave up after 30 s, so a leader that needed longer answered nobody.

**Fix.** The refusal has the field `overloaded`. A client then tries no further replica. It keeps waiting for its earlier attempt, and asks the refusing replica again every 7.5 s in case that answer is lost.
A cache that the leader has sent away returns to it only after all followers. A repeated revocation request uses the replicas' own handshake queue.

**Cost.** If the first replica hangs while the leader is slow, the request is repeated up to 7.5 s after the leader has finished it. A leader of an earlier release lacks the field.

**Tests.** `overload_test.go` in `internal/node/failover`, and `TestRepeatedRevocationAsksForThePriorityHandshake`. No overloaded leader was run as a real process.

**Not reproduced:** five restarted replicas had once taken over 200 s to serve under overload. With 3,000 retrying clients they served after 1.9 s on two cores shared with the clients,
and after 2.5 s on one core beside five busy loops. Every client had read after 18 and 26 s. A run with all of them and ten busy loops on one core was stopped after 280 s, without a figure.

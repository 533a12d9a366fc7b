# At the connection limit, a client's handshakes evicted each other

Bug 289, found by a model tester. With 320 idle connections from as many addresses, `health` failed in 17 of 20 runs.

**Cause.** An address with two handshakes had the most anonymous connections.

**Fix.** Addresses with up to 16 anonymous connections count as equal, so the oldest connection among them is closed.

**Test.** `TestParallelHandshakesEvictOlderIdleConnections`.

**Cost.** None.

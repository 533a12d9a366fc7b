# Open bug 333: a BIRD that restarts with the router does not wait for its table

A model tester found this remainder of bugs 183 and 327; 8d20c4c shows it too. The routes of a peer that returns late are withdrawn beyond BIRD.

**Cause.** The router sets the Restart State bit, as RFC 4724 section 4.1 requires, so BIRD does not wait for its End-of-RIB.

**Attempt.** Commit 5131759 cleared the bit towards a standard peer that had restarted with its forwarding state. The script passed, but the
neighbour was then silent until the router's End-of-RIB. That caused [bugs 378 and 379](cleared-restart-bit-blocks-bird.md), which need no late peer, so it was undone.

**Given up.** A neighbour either waits or does not, and the router cannot know how much of its other peers' retention is left.

The expected-failure test is [its script](../../knownissues/scripts/restart-state-bit-ends-bird-table-early).

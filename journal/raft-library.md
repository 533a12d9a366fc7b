# Raft library and linearizable reads

**Problem.** The design names hashicorp/raft with raft-boltdb. Replica recovery must also pass a
deterministic simulation, and a restarted replica must be back within a fraction of a 3-second cycle.

**Option 1: hashicorp/raft 1.7.3 behind a filtering transport.** Rejected after reading its source;
it was not built, so there is no timing for it.

- It owns its goroutines and timers. A simulation would test a model of Raft, not the shipped code.
- `replicateTo` backs off to a constant 10.24 s after repeated failures, which is over three short
  cycles for a replica that has just returned.
- `commitment.match` never lowers a follower's match index, so a wiped replica still counts for
  entries that it has lost.

**Option 2, chosen: go.etcd.io/raft 3.6.0** with our own bbolt store and an HTTP transport on the API
port. The library is a pure state machine, so Raft and the recovery rule are one `consensus.Node`,
and the simulation runs it unchanged. The cost is about 450 lines of store and transport. Three
adaptations were needed:

- Its election timeout comes from `crypto/rand`. The node keeps its own seeded timer, calls
  `Campaign` and `ForgetLeader`, and ticks the library only on the leader.
- It does not lower a match index either, and a wiped follower then panics at the next heartbeat.
  When a peer's incarnation changes, the leader removes and re-adds it in its in-memory configuration.
- Its replies are one-way messages, so each carries the incarnation that it is meant for.

**Reads.** The design confirms reads with a barrier in the log because `VerifyLeader` can count
replies that predate the call. ReadIndex has no such gap: it counts only heartbeat replies that echo
a unique context issued after the read arrived. It is batched in the same way and needs no fsync, so
idle polling writes nothing. The recovery barrier is still a log entry.

**Validation happens before the log.** The receiving replica validates a publication against a
confirmed state and proposes it with that point's last serial as a precondition. Validating during
apply would repeat the RSA work five times, put refused queries on disk, and let two releases with
different parsers diverge.

**Membership is a fixed number of Raft IDs.** With configuration changes, a restored disk can hold
an obsolete idea of "every replica", which breaks the cold start. `repo replace` instead binds an ID
to a new TLS name and retires the old one. The successor is then a replica with a blank disk.

**Timing** (`BenchmarkStartAndFailover`, 10 runs, five processes, 3-second cycle, a shared 32-core
machine at load 33):

| Until every running replica serves | Median | Worst |
|---|---|---|
| First start | 0.40 s | 0.50 s |
| Leader killed | 0.44 s | 0.59 s |
| That replica restarted | 0.09 s | 0.10 s |

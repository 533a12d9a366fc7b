# AS-path rules

**Problem.** Sixty `as_path` rules took five times BIRD's CPU time on a full table. Each rule formatted the path
and ran its own `regexp`, for every UPDATE and again for every peer on export.

**Options.** Nanoseconds per path for sixty rules and 190,000 distinct paths of three to six ASNs; three runs on a loaded machine.

| Option | First time | Again, as for another peer |
|---|---|---|
| One `regexp` per rule, on a path formatted once | 100,000-132,000 | the same |
| One lazy DFA for all rules of a policy | 601-810, with the building of its 745 states | 205-251 |
| The DFA behind a cache of results by path | 411-577, with the DFA built and the cache's pages new | 85-146 |

A cache alone, the first guess, would still run sixty expressions on each of 190,000 paths: about 20 s. The DFA gives
nearly all of the gain. The cache halves the cost of each further peer, and makes a path cost about the same whatever
the rules. Both are kept.

**The DFA** is built from `regexp/syntax` programs, so the syntax and the meaning stay RE2's; a property test compares it
with `regexp`. Its alphabet has twelve symbols. A transition is one atomic load. An expression such as `[0-4].{24}$` has
exponentially many states, so the automaton starts again at 20,000.

**The cache** is one static table of 16 MiB for the process, keyed by a seeded 64-bit hash of the path. It is outside
the Go heap, has no pointers and no lock, and its pages are resident only once used. A set of four entries overflows for
under 1% of a full table's paths, which are then evaluated again. Results of a replaced policy are overwritten in time.
Not built: a result in each interned path of the table, which would cost every router 8 bytes per path and policy,
and would not help an import, which runs before the path is interned.

The comparison with BIRD is in [docs/interoperability.md](../docs/interoperability.md#listings-and-as-path-rules).
In one run of the same benchmark, v0.2.0 took 23.2 s of CPU time on import and 110.8 s on export; now 0.8-0.9 s and 1.4-1.5 s.

# Open bug: restart-bit-makes-neighbour-end-table-early

Bug 183. A model tester found it. It is open, and no fix has been tried.

A BIRD neighbour that restarts within a minute after a Pathseal router can end its table early and withdraw routes.

Cause, as the tester read the code: internal/router/peer.go:94 sets the bit until tableComplete, which restart_deferral.go (advance) now
holds for 60 s.

The tester's script showed it in only one of two runs, so it is no expected-failure test. Commit d1ccf97 has it in `knownissues/scripts`.

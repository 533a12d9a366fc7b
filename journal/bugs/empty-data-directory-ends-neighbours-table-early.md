# An empty data directory ended a restarted neighbour's table early

A model tester found it. Two adjacent routers restarted, one with an empty data directory. The other's customer lost all routes for 5 s.

**Cause.** The restarted neighbour retains nothing, so it got End-of-RIB at once, and passed it on.

**Fix.** A router with an empty data directory runs the whole deferral, with its rounds, for the End-of-RIB of a Pathseal peer that sets `FeatureAwaitsTables`.
The Restart State bit was tried first, and failed the script: a restarted router clears it when it starts to advertise.

**Test.** `TestRouterWithAnEmptyDataDirectoryDefersEndOfRIBForARestartedPeer` fails without the fix.

**Cost.** A feature bit. A new router with a missing peer delays a restarted neighbour's End-of-RIB by up to `restart_time`.

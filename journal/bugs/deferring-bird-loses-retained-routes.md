# A deferring BIRD lost its retained routes

A model tester restarted BIRD gracefully while one of its other peers was down. BIRD deferred its table for 240 s, and the router withdrew its routes after 120 s, although the session was up.

**Cause.** Only a Pathseal peer's retention was extended without progress.

**Fix.** It is also extended for a connected peer that has set the Restart State bit, and had sent no UPDATE at the start of the period. The limit is [0.45 cycle](deferring-legacy-peer-outlasts-retirement.md).

**Cost.** A peer that restarts, stays connected and never sends a table keeps its routes for 4.5 minutes instead of 2.

**Tests.** `TestRetentionLastsWhileARestartedStandardPeerDefersItsTable`, and the script of this name.

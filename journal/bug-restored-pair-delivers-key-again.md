# A CA and its router were restored together, and a key was delivered again

Bug 59, found by a model tester.

**How it showed.** During a repository outage the CA delivered its standby. Both disks were then restored from before that, and the
next emergency switched to the same key.

**Cause.** The router's history confirmed that it had never held the standby, but that history was restored too.

**Fix.** The router reports when its process started, and the CA stores that. At the CA's start, the history confirms an undelivered key
only if the router is still the same process. Otherwise the standby is exposed and replaced.

**Options.** Replacing the standby at every start of the CA would cost each restart a new key for every router.

**Test.** `TestStandbyIsReplacedIfTheRouterHasRestartedWithItsCA`.

**Cost.** A router that restarts while its CA is down gets a new standby, so an emergency right afterwards stages for up to 0.1 cycle.
The key status has the optional field `started_at`, and the state `router_started_at`. Routers and CA disks of earlier
releases lack them and are trusted as before. A snapshot that includes the router's memory is not detected.

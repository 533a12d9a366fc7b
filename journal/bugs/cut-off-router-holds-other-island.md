# Open bug: a cut-off router holds another island

A model tester cut off a router in an island of Pathseal routers. It held the stage gate of another island, which had a foreign peer.

**Cause.** A silent router may have opened a session with a foreign router since its last report, so all components of unknown extent are one island. No route is lost.

**Not tried yet.** A last report in which every configured peer had a session would be evidence against that, unless the router has been reconfigured since.

**Test.** The script of this name.

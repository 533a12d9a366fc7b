# Open bug: peers with standard caches miss an order's deadline

A model tester stopped a signer's CA, and gave the signer and its peer only standard caches that missed the revocation. A third router lost 20 of 20 routes at the deadline.

**Cause.** Only a Pathseal cache has the deadline, and a router names expiring keys only to their own network.

**Not tried yet.** The first router with a Pathseal cache could name the expiring keys that its peer's routes use. That is no help if no router on the path has one.

**Test.** The script of this name.

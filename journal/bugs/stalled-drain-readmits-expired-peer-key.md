# Bug 256: a stalled drain readmitted routes under a peer's replaced key

A model tester found it. A standard peer kept 10 invalid routes under its stolen key. Another key's drain stalled there, and all 10 returned unsigned.

**Cause.** The check for revoked routes that precedes a session restart left out every key of the peer's own network.

**Fix.** It includes such a key once the peer has sent a valid route. A Pathseal peer adds its own hop when it sends, so it keeps no such routes.

**Test.** `TestNoSessionRestartReadmitsRoutesUnderAReplacedPeerKey`, for a stalled drain and for a retired key.

**Cost.** Such a peer holds a drain with `--allow-fallback` too.

# A router without a cache tunnel accepted revoked credentials

A model tester found the contradiction in the manual. With only a standard cache, and no federation cache running, a router accepted a revoked operator after eight cycles.

**Cause.** TLS revocations reached routers only from Pathseal caches.

**Fix.** A CA that cannot open the tunnel sends them itself. The router verifies them as it does a cache's. **Test.** The script of this name.

**What remains.** A router with no Pathseal cache that no CA manages has no connection on which they could arrive.

# Bug 257: a hung key store hid a stale view

A model tester found it. A router's `fsync` hung during a key's delivery. Cut off and quarantined, it raised no alarm and kept signing with the revoked key.

**Cause.** The view monitor and the CA's stop request both took the mutex that is held during a write of the store.

**Fix.** A goroutine of its own saves the store, and raises `key_store_failed` after 5 s. A stop changes memory without that mutex, so a delivery checks
the lease and the stopped keys again after its write. A timeout on the delivery was rejected: a slow disk would then never get a key.

**Test.** `TestStopDuringTheWriteOfADeliveryTakesEffectAndIsKept`. Only the tester's script, which needs `strace`, covers the alarms; both variants pass.

**Cost.** None measured. The stop takes effect at once, but its response still waits for the disk.

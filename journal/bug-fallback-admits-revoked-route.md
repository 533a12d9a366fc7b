# Bug 39: a fallback admits a revoked route (partly fixed)

Found by a model tester. Such a route was in use for up to 22.5 cycles.

**Cause.** An unsigned route hides its keys. One degraded network removed the list of allowed keys, and standard and v0.2.0 peers apply none.

**Fix.** A degraded view keeps the list. A valid key that it lacks is requested, and so allowed, when a route needs it.

**Test.** `TestRequestAllowsOnlyTheKeysOfAFreshView`.

**Cost and limits.** Standard and v0.2.0 peers remain open. This design was not built, for lack of time: keep the session signed, verify the earlier hops, and
store as unsigned a route whose only bad hop is under the peer's own withdrawn key. The import policy must then match it as unsigned, the key's usage must leave it out,
and the audit must accept it. It would fix bug 44 too.

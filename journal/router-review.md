# Review of the router and the RIB

A model review of `internal/router` and `internal/rib` by a reviewer that wrote neither.

| Defect | Fix | Test |
|---|---|---|
| Each 23-byte ROUTE-REFRESH scanned the table under the mutex, while views waited for that peer's input. | Requests coalesce to one answer per second. | `TestRouteRefreshRequestsCoalesce` |
| An iBGP peer's own prefix stayed unsigned after a ROA or filter had once rejected it: only the state recorded that it was signed. | An attribute flag records it. | `TestIBGPOriginationIsSignedAfterItsROAIsCorrected` |
| A BGPsec_PATH with an unsupported suite could put AS 0 in an AS_PATH, or expand through pCount to 43 KB. | Both are treated as withdrawals. | `TestSecurePathThatYieldsInvalidASPathIsWithdrawn` |
| The input barrier ended when a session closed, before its last updates were committed and retained. A revocation or a drain answer could overtake them. | It waits for the session's cleanup. | `TestInputBarrierOutlastsClosedSession` |
| `net/http` recovers a handler's panic. That would have left the mutex locked, or the tables half changed, while keepalives continued. No input that panics was found. | Table reads release the mutex; a change ends the process. | `TestPanicWhile...` |

## Left as it is

- A route that names an old key holds its drain gate even if its signature is bad. The holdout is named,
  and an emergency does not wait for it.
- Re-signs and table transfers of all peers share the background threads in arrival order. A peer that
  sends slow signatures delays those of others by up to its queued batches. An ordinary update waits only
  if its prefix is in a batch that is being signed.
- When the set of public keys under one (ASN, SKI) changes, its routes are invalid until they have been
  verified again. That needs a SHA-1 collision within one network, or a faulty cache.

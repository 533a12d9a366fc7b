# Incremental RPKI validation

## Problem

A rollover publishes twice, and every cache revalidates after each publication. With 950,000 ROA
payloads in the tree, validating from scratch would put seconds between a revocation and the routers.

## Options

`go test -bench Validate950000ROAs ./internal/rpki`: 380 ROAs of 2,500 prefixes under one member, five
iterations, one run on a shared 32-core AMD EPYC.

| After one publication | Time | Allocated |
|---|---|---|
| Validate everything again | 1,452 ms | 550 MB |
| Incremental, a router key changed | 1.1 ms | 0.2 MB |
| Incremental, one ROA changed | 24 ms | 23 MB |

## Decisions

- **Cache what does not depend on time, and walk the whole tree each time.** Parsing, signatures and
  resource containment are cached per object. Validity and CRL checks are repeated for all objects.
  Per-CA dirty flags were not built: they would have to follow expiry and revocation down the tree,
  to save about a millisecond.
- **Keep one sorted payload array and no per-ROA copy.** A ROA is parsed again when it enters or
  leaves. A cold start therefore parses each ROA twice; in exchange a cache does not hold 24 bytes of
  payload and 32 bytes of certificate range per prefix a second time.
- **Fallback state belongs to the parent CA.** If it were keyed by SKI or URI alone, a member could
  certify a sibling's key and overwrite that sibling's state.
- **A router certificate that is not yet valid marks its network degraded.** Otherwise a cache with a
  slow clock would report the publication's position without the key, and the staging gate would open.
- **Certificates use `crypto/x509`; CMS and RFC 3779 use `cryptobyte`.** One CMS encoder and decoder
  serves manifests, ROAs and publication messages.

## Independent validators

A tree with three members, one holding 120,000 non-adjacent prefixes, and a 151-bit manifest number was
validated offline. rpki-client 8.2 and FORT 1.5.4 each produced the expected 20,006 payloads and
rejected only the revoked certificate; rpki-client listed the three remaining router keys. FORT took
0.3 s and rpki-client 27 s.

## Departures from the RFCs

- The caller may sign several objects with one end-entity key, where RFC 6487 expects single use,
  because RSA key generation dominates the cost of issuing. Each object has its own certificate and serial.
- Publication messages may be signed with ECDSA and need not embed a CRL (RFC 6492 requires RSA and a
  CRL), because they are signed with the sender's TLS identity.

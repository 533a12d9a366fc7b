# Review of the packed format

A model review, by a model that wrote neither the format nor the router's code for it. The order was: implement the
verifier, the decoder and the forgeries from `docs/packed-format.md`, and only then read the router's code.

## Three implementations from the manual

| Where | What | First result against the router |
|---|---|---|
| `lab/audit/checker/packed.go` | Sets, bitmaps, digest | The vectors matched. A mixed `small` lab verified 17,654 of 17,654 signatures. |
| `blackbox/packed*.go` | Negotiation, all five records, requests, an encoder | 121,432 signed routes of a packed and a mixed lab verified, with no request needed. |
| `lab/forge/packed*.go` | An encoder that also writes what is not canonical | All 19 new mutations and the 12 old ones had their expected outcome. |

They repeat each other on purpose: a shared digest would hide a bug in it. The mutants that leave out the SKIs or the target
keep every router consistent, and only the audit's own digest finds them.

No statement about the signed octets was wrong. The manual left these to the vectors or to a guess, and now states them:

- The capability's layout, the four octets before a message's body, and that no other feature is needed.
- The order of a record's attestations, and that records take effect in order.
- That a record's `members` is not signed, and is the "first" bitmap.
- The target over iBGP, routes without a hop, and a 43rd hop.
- That a retained route is not "of this session", and that a route in any state keeps its set.
- How a sender knows that the receiver has a set. It cannot; it knows what it has announced.
- The effect of a failure of condition 4, of an unknown key together with a missing bit, and of a malformed request.

One statement was wrong: a malformed set ends the session only when an announcement uses it.

## Faults found in the router

None gave a wrong route state. Each test failed before its fix.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A re-sign of routes that are not valid verified every hop of each of their groups. | 16 records cost 172,032 verifications, and a batch up to 688,128. Views wait for batches, so a peer could delay a revocation. | A batch copies at most 43,008 attestations, like one of announcements, and requests the rest. | `TestResignOfManyGroupsTakesBoundedVerifications` |
| After a change of export filters, the first signer ignored a request for one of its previous sets. | The routes stayed missing until the next rollover (requirement 8). | A request for an unknown set queues the routes that are marked as having another set. | `TestFirstSignerAnswersARequestForASetOfItsPreviousFilters` |
| The encoder dropped a definition that followed a reference to the same set. | One more request. | It writes the definition. | `TestDefinitionFollowsAReferenceToTheSameSet` |

## Examined without a finding

| Subject | Evidence besides reading |
|---|---|
| Requirements 1 to 4 | `scenarios/packed-forgeries.json`; five mutants |
| Deferred re-signs against overtaking updates; a key withdrawn between verification and commit | Two deterministic tests in `ingress/packed_test.go`, each with a mutant |
| Requirements 5 and 7: re-signs, reference counts | `FuzzProcessPacked` compares the table with a model and `crypto/ecdsa`, and ends with an empty table. 13,325 inputs, no failure. |
| Graceful restart and requirement 6 | `TestRetainedPackedRoutesNeedAnAnnouncementAndEndWithTheirKey` |
| IPv6, iBGP, a live change of format | The black-box episode `format_change` |
| Retired keys, fallback, drain counts | The existing mutants and their scenarios in packed labs |
| Reflectors, requirement 9 | Reading only |

The fuzz target first compared the table only after the last step. Two mutants survived that, because later steps overwrote
the wrong routes. It now compares after half of the steps.

## Left alone

- A peer can still queue 128 batches of up to 43,008 verifications each, in either format, and a view waits for them. That is
  tens of seconds by estimate, not measured. With packed re-signs it costs the peer far fewer bytes. A bound on a session's queued verifications would end it.
- A route that is advertised unsigned because its key was retired counts as having its set at the peer. The wrong
  reference costs one request.
- `lab soak` draws only the 12 mutations that apply on any session, so that its seeds keep their meaning.

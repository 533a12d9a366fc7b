# A route that was withdrawn as too large was listed as advertised

Bug 103, found by a model tester.

**Symptom.** `peer advertised` and `advertised_count` included a route that the peer did not have.

**Cause.** A batch updates the Adj-RIB-Out when it is dequeued, and finds that attributes do not fit only when it is encoded.

**Fix.** The batch records those prefixes, and the end of its write removes them from the Adj-RIB-Out. No prefix is dequeued again
before that. Measuring every route at the dequeue was rejected: it would encode the attributes twice.

**Test.** `TestRouteThatExceedsTheMessageSizeIsNotCountedAsAdvertised`.

**Cost.** None for routes that fit.

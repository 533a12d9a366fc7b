# A hosted CA refused a large ROA file

Found by a model tester.

**Symptom.** `roa add --file` failed above 16,384 lines, a quarter of the documented limit.

**Cause.** Shared servers limit every JSON array to that length.

**Fix.** A change of ROAs may have 65,536 elements, a hosted member's limit of payloads.

**Test.** `TestSharedMuxAcceptsAllROAsOfAHostedMember`.

**Cost.** Decoding such a request takes up to four times the memory.

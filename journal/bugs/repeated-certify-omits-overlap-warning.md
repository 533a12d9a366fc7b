# A repeated `federation certify` omitted its warnings, and was refused for a new enrolment

Bug 407, from the fix of 353. A model tester injected ENOSPC into `certify`. The repetition did not warn of another member's prefix.
For a revoked member's new enrolment whose TLS record was not written, it failed with "already a member".

Cause: the repetition returned before the review of the resources, and took the revoked enrolment's TLS key for the member's current one.

Fix: both paths share the review, and only an unrevoked TLS record counts as another key.

Tests: `TestRepeatedCertifyPrintsTheWarnings`, `TestEnrolmentAfterRevocationCanBeRepeatedWithoutItsTLSRecord`. Cost: none.

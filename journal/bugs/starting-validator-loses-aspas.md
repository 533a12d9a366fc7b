# A starting validator cost the router its ASPAs

A model tester found it. The validator answered "No Data Available" in version 2 and closed the connection, after which the router used version 1.

The cause, the fix and the tests are in [malformed-aspa-ends-verification-silently](malformed-aspa-ends-verification-silently.md).

# A reload delayed the handling of carrier loss

A model tester found it. With 1,000,000 routes and 30 changed export policies, sessions on a failed link stayed established for 4 to 6 s.

The cause, the fix and the tests are in [reload-behind-input-barrier-blocks-sessions](reload-behind-input-barrier-blocks-sessions.md).

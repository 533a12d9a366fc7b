# `rollover list` keeps a warning about the signer

A model tester found it. The row of an emergency said that the router "may still sign with the revoked key" long after it had switched.

**Cause.** The list printed a stored fact in the present tense.

**Fix.** It says only that the router could not be told to stop. The command that runs the emergency, and `rollover status`, keep the warning.

**Test.** `TestRolloverTextsStateNothingThatTheRolloverDoesNotShow`.

**Cost.** None.

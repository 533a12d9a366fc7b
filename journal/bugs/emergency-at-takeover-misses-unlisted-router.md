# An emergency was refused just after a takeover

Bug 53, found by a model tester.

**How it showed.** A command that had waited for a takeover exited with 2, because no CA seemed to manage a router that the
standby's file lacked.

**Cause.** `GET /v1/rollovers` answered before the new holder had read the member record.

**Fix.** That query and the one for a single rollover wait for the read-back, as `GET /v1/keys?unconfirmed` did.

**Options.** Refusing every query before the read-back would stop `rollover status` and emergencies at a CA that starts without
the repository.

**Test.** `TestQueryWaitsUntilANewHolderHasReadItsRouters` and `TestRolloverListOfANewHolderWaitsForItsRouters` fail without the fix.

**Cost.** Those queries wait up to 5 s after a takeover.

# A superseded CA refused requests from its old state

The final check found it in the code, and then twice in 271 refusals of `requests_meet_takeovers`.

- Effect: a CA that was cut off or paused during a takeover answered `roa remove`, `aspa remove`, `ca decommission-router` and `token revoke` with
"no such ROA, provider, router or token" and exit code 2, although its successor had acknowledged the addition. The operator would believe that it was gone.
- Cause: a commit that was built on an old state conflicts and is built again, but a refusal commits nothing.
- Fix: these requests first read the log. A CA that cannot do so answers that it has not reached the repository. Emergencies and `key revoke` do not wait for this read.
- The first fix failed once in the next 12 labs. The read counted as done if the view's time had advanced, which the delayed answer to an earlier long-poll also did
when the partition healed. A takeover used the same test. Only the call's own read counts now (`TestAnswerToAnotherReadDoesNotSynchronizeTheState`).
- Cost: one more read for each of these commands and for a join. `aspa ... --dry-run` now needs the repository too.
- Not covered: a superseded CA can tell a joining host that it does not know the token, for at most half a lease after a forced takeover. An anonymous request must not reach the repository.
- Test: `TestSupersededCAAnswersNoChangeFromItsOldState`.

# Large responses locked a hosted member's operators out for minutes

Found in the code by the final check, in its review of 4ba6d9d5.

- Effect: a response counts against the limit of its role after it is sent. 100 concurrent `roa list` of 6.5 MB each therefore gave all operators of
that member status 429 for six minutes, also for an emergency and after the revocation of the credentials that had sent them.
- Fix: responses count only up to the 30 seconds that bound the queue.
- Test: `TestLargeResponsesHaveNoEffectAfterMaxRequestDelay`.

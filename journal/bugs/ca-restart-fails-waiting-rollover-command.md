# A restart of the CA failed a waiting rollover command

Bug 304. A model tester found it: `rollover start --wait` exited with 1 if its CA restarted during the first request.

Cause: the command followed the rollover only after a success or status 504.

Fix: it also does so after status 503 and after a closed or refused connection. A repeated emergency carries its age, so its hour starts
with the command. A refusal of the repetition is final.

Test: `TestWaitingCommandRepeatsTheRequestThatAStoppingCAHasLost`. Cost: if that CA never returns, the command reports its retries until it
is interrupted, as in the later phases.

# An emergency of all routers starves its CA

A model tester found it. After an outage of 8 s, `rollover start --all --emergency` kept the CA from committing for 25, 72 and 213 s with 300, 600 and 1,000 routers.

**Cause.** The command recorded each undurable emergency in a request of its own. Each is a commit on the head of the member's log, one won per round, and the CA's commit lost until all were done.

**Fix.** One task per member collects the undurable emergencies every second, and appends 256 in one request.

**Test.** `TestEmergenciesOfManyRoutersAreRecordedInFewAppends` counts the appends.

**Cost.** None.

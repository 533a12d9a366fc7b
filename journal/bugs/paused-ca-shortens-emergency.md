# A paused CA shortened the reported emergency

Bug 369. A model tester paused a network's only CA. The command took 25.5 s, and its row in `key report` had 0.4 s.

Cause: a request carried the time of the search for its CA only if there were several CAs.

Fix: every selected CA keeps the start of its search, and both the first request and its repetitions count from it.

Test: `TestEmergencyHasTheAgeOfTheSearchForTheOnlyCA`. Cost: none.

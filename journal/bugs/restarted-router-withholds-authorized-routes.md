# A restarted router withheld the routes of a new origin

A model tester found it. A router restarted while one of its peers was down, and a ROA changed. Another peer had none of 20 routes for 107 s.

The cause, the fix and the test are in [restarted-router-withholds-changes](restarted-router-withholds-changes.md).

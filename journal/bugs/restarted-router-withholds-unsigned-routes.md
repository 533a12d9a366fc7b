# A restarted router withheld the replacements of revoked routes

A model tester found it. A router restarted while one of its peers was down, and `key revoke` named its key. Another peer lost all its routes for 108 s.

The cause, the fix and the test are in [restarted-router-withholds-changes](restarted-router-withholds-changes.md).

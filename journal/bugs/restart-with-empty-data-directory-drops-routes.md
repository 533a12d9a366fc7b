# A restart with an empty data directory lost all routes

A model tester found it. The router's peers dropped its retained routes when the new session opened.

The cause, the fix and the tests are in [joint-restart-withdraws-retained-routes](joint-restart-withdraws-retained-routes.md).

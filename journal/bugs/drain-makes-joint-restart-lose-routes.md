# A scheduled drain made a joint restart lose routes

A model tester found it. Any drain in the island released the provisional table.

The cause, the fix and the tests are in [restarted-router-withholds-unsigned-routes](restarted-router-withholds-unsigned-routes.md).

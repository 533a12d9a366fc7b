# A scheduled drain made a joint restart lose routes

A model tester found that any drain in the island defeated the attempted fix of [joint-restart-withdraws-retained-routes](joint-restart-withdraws-retained-routes.md). That fix is reverted, so this is the same open bug.

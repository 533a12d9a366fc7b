# `rollover status AS64500/umea` exited with 2

Bug 343, found by a model tester. `rollover start`, `enrol` and `confirm` share the search.

Cause: the search for a router's CA took the whole argument as the name.

Fix: it splits the name, in the function that `rollover list` and `history` use too.

Test: `TestRolloverListRefusesARouterNameOfTwoNetworks`. Cost: none.

# `rollover list AS64500/umea` printed no rows

Bug 301, found by a model tester. `rollover history` did the same.

**Cause.** Both took the whole argument as a router's name.

**Fix.** They query that network's CA for the name after the slash.

**Test.** `TestRolloverListRefusesARouterNameOfTwoNetworks`.

**Cost.** None.

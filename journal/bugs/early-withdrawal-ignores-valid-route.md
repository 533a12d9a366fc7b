# An early withdrawal ignored a valid route

A model tester gave a router with long timers a selected route under a retired key, and a valid one to the same prefix. Its legacy peer had no route for 0.15 cycle.

**Cause.** [The early withdrawal](long-hold-time-outlasts-retirement.md) sent an alternative only to a route server's clients.

**Fix.** Any eBGP peer whose policy accepts the withheld route gets the best alternative. Ranking that route last would instead change the best path for signed peers, which a late re-sign then changes back.

**Cost.** Until the retirement ends, the router forwards along the retired route while it advertises the other. An iBGP peer without BGPsec still gets a withdrawal.

**Test.** `TestAlternativeReplacesARetiredRouteThatIsWithheld`.

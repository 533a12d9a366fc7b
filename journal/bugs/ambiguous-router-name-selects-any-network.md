# A router name in two networks selected either

Bug 161. A model tester found it. A federation operator's commands and the looking glass answered for whichever replied first.

**Cause.** Searches ended at the first match, but names are unique only within a network.

**Fix.** With the federation's credentials a search waits up to 2 s for the other daemons and refuses matches in several networks.
`AS64500/NAME` selects a router, and the dashboard uses that form where needed. For a CA's answer, the operator lists one network's daemons.

**Test.** `TestRouterNameInTwoNetworksIsAmbiguousForTheFederation` fails without the fix.

**Cost.** A federation operator's command takes 2 s longer beside a silent daemon. A second router of that name that stays silent for 2 s is
not noticed. Members' commands are unchanged.

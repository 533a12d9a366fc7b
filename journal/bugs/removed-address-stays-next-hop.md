# Bug 372: a removed address stayed the next hop

A model tester found it by renumbering IPv6 under an IPv4 session; 8d20c4c shows it too.

**Cause.** The other family's default next hop was selected only when the session started.

**Fix.** It is selected again whenever the session's interface lacks it and has another.

**Test.** `TestDefaultNextHopOfTheOtherFamilyFollowsRenumbering`, and the tester's script.

**Cost.** Such a change advertises that family's routes again.

# A paused replica made running CAs count as stopped

A federation-wide emergency named the CAs of a paused or slow replica as `stopped_ca`, and `--wait` could return before their purges had ended.

**Cause.** A CA counted as stopped if no replica that answered within 2 s had a long-poll of it, or had answered one within 3 s. A missing answer was taken for an empty one.
And under load a running CA can need more than 3 s for its next request.

**Fix.** A CA counts as stopped only if every replica is accounted for: it has answered and has run for 30 s, or the leader has failed to reach it for 30 s, by when its CAs have moved.
Otherwise the member has `ca_unknown`: the command counts it, `--wait` waits for it, and a dry run fails. The pause between two long-polls may last 30 s too.
Waiting for every replica's answer was rejected, since one that is down for good would hide every stopped CA.

**Cost.** A killed CA is still named at once, but one that has just begun to hang after 30 s instead of 3 s.
While a replica reaches the leader but not the one that the command asks, stopped CAs stay unknown.

**Test.** The script also kills a CA while a replica stays paused, and expects it to be named.
`TestMemberStateInAnOrderDoesNotDependOnThePresenceOfItsCA` covers the condition of `--wait`.

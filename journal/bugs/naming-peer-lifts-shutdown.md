# Naming a peer lifted its shutdown

Bug 102, found by a model tester.

**Symptom.** A reload that gave a name to a shut-down peer let its session come up. A drain ended in the same way.

**Cause.** `peer-states.json` identified a peer only by its name.

**Fix.** Each entry also has the address, ASN, `router_id` and `local_address`. A start or reload moves it to the peer that matches
those, and otherwise leaves it with its name. Keying by address alone was rejected: a renumbered peer would lose its state, and earlier
releases could not read the file.

**Test.** `TestShutdownFollowsARenamedPeer` and `TestStateStoredWithoutAnAddressFollowsARenamedPeer`.

**Cost.** The file keeps version 1 and gains optional fields, which earlier releases ignore. An entry of an earlier release gets them
at the first start, so a change from one explicit name to another during that very restart is not followed.

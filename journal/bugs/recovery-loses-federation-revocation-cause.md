# A recovery lost the federation's revocation of a key

Bug 9. A model tester found it.

A recovery turns the federation's revocation into the member's, and the key leaves the SLURM file.

Cause: only the federation could append the entry. The member's CA had it too, and could record only an emergency of its own.

Fix: the CA of the key's member may restore it. The repository checks the trust anchor's signature in it, as it does for the federation.

Test: `TestMemberRestoresRetiredKeysAndRevocationsByTheFederation`. Cost: the signature covers only the key, so the actor, reason and time of such an
entry are the member's word, as `imported` says. No format changes.

# After a recovery, a CA withdrew unchanged ROAs before it had signed them again

Bug 428. A model tester found it; 8d20c4c shows it too. The backup preceded a CA key rollover or a ROA change. A CA that started late or took over
then removed 1,600 payloads for seconds, and 600 routes inside a provider's ROA were withdrawn.

Cause: the first manifest cannot list a ROA that the CA has revoked or that an earlier key has signed, and did not wait for the replacements.

Fix: a publication that would withdraw such ROAs waits for the signer's set, and includes it.

Test: `TestFirstPublicationReplacesRevokedROAsInOneStep`.

Cost: that publication, with any revocation in it, is later by the time of signing: 2.6 s for 1,000 objects. To keep the revocation deadline, the wait
ends after a minute or half a cycle, and the gap then remains. At a 10 s cycle that happened with four labs on three cores, and not with two.

# After a recovery, a CA withdrew unchanged ROAs before it had signed them again

Bug 428. A model tester found it; 8d20c4c shows it too. The backup preceded a CA key rollover or a ROA change. A CA that started late or took over
then removed 1,600 payloads for seconds, and 600 routes inside a provider's ROA were withdrawn.

Cause: the first manifest cannot list a ROA that the CA has revoked or that an earlier key has signed, and did not wait for the replacements.

Fix: a publication that would withdraw such ROAs waits for the signer's set, and includes it.

Test: `TestFirstPublicationReplacesRevokedROAsInOneStep`.

Cost: that publication, with any revocation in it, is later by the time of signing: 2.6 s for 1,000 objects. To keep the revocation deadline, the wait
ends after a minute or half a cycle, and the gap then remains. At a 10 s cycle that happened with four labs on three cores, and not with two.
This remainder is open: `knownissues/scripts/slow-signing-withdraws-recovered-roas` shows it with 5,000 objects at a 5 s cycle.

The wait also held back emergencies, as a model found in a review of the fix. At a 10 s cycle, `--emergency --all-keys` began its switch after 4.6 s,
so a full drain would have revoked after 0.96 cycle, against the bound of 0.6. An unfinished emergency or an unpublished emergency revocation
now ends the wait, and the same command revoked after 0.5 s. The payloads are then missing until they are signed, as in 8d20c4c.
Test: `TestEmergencyEndsTheWaitForReplacementROAs`.

A later version waited without a limit, and in an emergency for 0.1 cycle (`recovered-roas-delay-emergency-crl`). The premise was wrong: a manifest can list a
ROA that only the CA's own state has revoked, because the recovered CRL lacks the entry too. Such a ROA now stays, and off the CRL, until the signer replaces it, so nothing waits.
After a lost CA key rollover the trust anchor retains the ROAs when it withdraws the old certificate, so the wait remains only while that is still published.
Test: `TestRevokedROAsStayUntilTheyAreReplacedInOneStep`.

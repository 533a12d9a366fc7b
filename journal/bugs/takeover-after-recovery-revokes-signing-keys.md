# After a recovery from before a CA key rollover, a standby CA revokes the router keys in use

Bug 444 is open. A model tester found it; 8d20c4c shows it too. The member's routes were unsigned until the new keys were staged.

Cause: the read-back omits the recovered certificates, which the earlier CA key has signed. A CA without its own copies revokes their keys.

Reissuing the certificates that the record names would let a repository have any key certified, since both come from it.

Attempt, not kept: the process remembered the certificates of its replaced CA keys, and the read-back accepted router certificates that they verify.
The script then passed with a running standby. It still failed with `--empty-directory`, because no file of the CA has the earlier certificate.
A unit test also showed that the read-back then adopts any router certificate that the replaced key has signed. A repository with a leaked
`rpki-key.pem` could have any key certified after the rollover, which the manual gives as the remedy for that leak. That is worse than unsigned routes.

A fix needs evidence that depends on neither the repository nor the replaced key, such as the router's own report before the first publication.
Recovery precedes any contact with routers, so that changes the design, and it was not tried.

Test: `knownissues/scripts/takeover-after-recovery-revokes-signing-keys`.

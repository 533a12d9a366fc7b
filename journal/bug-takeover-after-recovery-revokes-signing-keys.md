# After a recovery from before a CA key rollover, a standby CA revokes the router keys in use

Bug 444 is open. A model tester found it; 8d20c4c shows it too. The member's routes were unsigned until the new keys were staged.

Cause: the read-back omits the recovered certificates, which the earlier CA key has signed. A CA without its own copies revokes their keys.

No fix was tried. Reissuing the certificates that the record names would let a repository have any key certified, since both come from it.
A fix must verify them with the earlier key, whose certificate is no longer published.

Test: `knownissues/scripts/takeover-after-recovery-revokes-signing-keys`.

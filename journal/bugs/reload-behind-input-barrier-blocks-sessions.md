# A reload kept sessions from starting, and delayed carrier loss

A model tester found it. A restarted peer's session started 17 s late, after its retention had ended, because a reload waited for a view's input barrier.
During another reload's comparison of exports, sessions outlasted their link by 4 to 6 s.

**Cause.** The reload locked every peer before it waited for the view, and unlocked each only at its turn in the comparison. The handling of a link failure needed that lock to read the interface.

**Fix.** The reload binds and compares the policies with one peer locked at a time. It locks all only for the transaction that switches them, after the view's mutex, and binds again for a peer whose session has started meanwhile.
`configMutex` alone protects the comparison of exports. The interface is an atomic value.

**Test.** `TestReloadLocksNoPeerWhileAViewIsApplied` and `TestLinkFailureDoesNotWaitForAPolicyChange` fail without the fix.

**Cost.** None.

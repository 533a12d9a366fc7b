# A refused reload closed sessions

Bug 99, found by a model tester.

**Symptom.** A file with two peers at one link-local address and different TCP-MD5 passwords passed `config check`. Its reload was
refused after a peer had got a Cease, and a start with it failed. So did a file with 1,000 passwords.

**Cause.** The listener has one password and GTSM setting per address, and limited option memory. Only the last step of a reload found
that out.

**Fix.** Validation compares the peers at one address. Loading a file tries as many keys on an unbound socket. A reload also compares
new peers with the addresses to which kept peers' host names have resolved. All of that precedes the first change.

**Test.** `TestPeersAtOneAddressNeedTheSameListenerSettings` and `TestReloadThatTheListenerCannotApplyKeepsEverySession`.

**Cost.** `config check` applies the `net.core.optmem_max` of the host on which it runs.

# Bug 414: one answer of a router's former host ended the address fallback

A model tester found it in an unreleased fix of bug 341. A successor with an outdated `address` used the recorded one. The former host ran for
6 s, and the CA never called the router again, so an emergency delivered no key.

**Cause.** Only the failure of the first call started the fallback.

**Fix.** A later failure starts it too, if the last call to the recorded address succeeded.

**Test.** `TestSuccessorUsesTheConfiguredAddressWhileItAnswers`.

**Cost.** If the recorded address is the former host's and has answered since the takeover, it gets the keys whenever the configured one is
down, until a reload. `router_address_differs` says so.

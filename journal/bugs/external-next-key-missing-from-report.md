# Bug 225: the key report omitted a key that an external router had switched to

A model tester found it. An emergency started while a `switch_command` ran, and `key report` never listed the key of that switch.

**Cause.** The confirmation arrived after the key's revocation and dated the activation there. The ledger refuses an activation that does not precede the revocation.

**Fix.** The activation is dated at the start of the switch and marked as estimated, as for other routers.

**Test.** `TestLedgerAdmitsTheSwitchThatAnExternalRouterConfirmsAfterTheRevocation`.

**Cost.** The report can overstate that key's time in use, and understate its predecessor's, by the duration of the switch.

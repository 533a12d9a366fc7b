# The guide's command for an additional ASN removed every prefix

Bug 122. A model tester found it. The command exited with 0 and all of the member's ROAs went. Conversely, a change of prefixes dropped the
additional ASNs.

**Cause.** `federation certify --replace` took an omitted list for an empty one.

**Fix.** An omitted list is kept, and `""` is an empty list. Refusing the omission was the other option; it would have made both commands of
the guide fail as typed.

**Test.** `TestCertifyReplacesOnlyTheListsThatItIsGiven` fails without the fix.

**Cost.** A script that returned an ASN by omitting the flag must pass `--additional-asn ""`. The command says so on standard error, and the
changelog has the step.

# `ca rollover` wrote the certificate to the path from before a reload

Bug 160, found by a model tester.

**How it showed.** After a reload had named another `certificate_file`, `ca rollover` left a CA that could not start.

**Cause.** The key ring kept the settings of the start. A reload passed it the certificate, but not its path.

**Fix.** A reload passes both.

**Options.** Refusing the change would contradict the manual.

**Test.** `TestCARolloverWritesTheReloadedCertificateFile`.

**Cost.** None.

# `config check` accepted files that do not start

Bug 124. A model tester found it. A CA with another network's TLS certificate and a replica whose name is in no `[[replica]]` were called
valid.

**Cause.** The command compared only the certificate's role; the daemons made the other comparisons at their start.

**Fix.** Each configuration has one `CheckIdentity`, which the daemon and the command both call.

**Test.** `TestConfigCheckRefusesACertificateWithWhichTheDaemonDoesNotStart` fails without the fix.

**Cost.** None.

# `config check` accepted two listeners on one address

Bug 233. A model tester found it. It also accepted a `data_directory` that is a file. Neither daemon starts.

**Cause.** Only the start found these.

**Fix.** The validation that both share refuses them. Addresses are compared as text, so a wildcard beside a specific address is still found
only at the start.

**Test.** Two cases in `TestConfigCheckRefusesACertificateWithWhichTheDaemonDoesNotStart`.

**Cost.** None.

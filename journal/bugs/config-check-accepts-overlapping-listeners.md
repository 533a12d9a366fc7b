# `config check` accepted overlapping listeners

Bug 300, found by a model tester. It accepted `0.0.0.0:8443` beside `127.0.2.20:8443`.

**Cause.** It compared the addresses as text.

**Fix.** A wildcard host conflicts with every host on its port.

**Test.** `TestConfigCheckRefusesACertificateWithWhichTheDaemonDoesNotStart`.

**Cost.** None. Host names are not resolved.

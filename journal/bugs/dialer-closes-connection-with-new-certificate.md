# A router closed a connection to its CA that already had its new certificate

Found by a model developer.

**Symptom.** `TestRouterAndCacheJoinAMembersOwnCA` failed in 9 of 20 parallel runs on four cores: after a join the router connected twice.

**Cause.** The dialer read its certificate before the dial. If the files were reloaded before the handshake, it took the connection for one with the replaced certificate, closed it, and dialled again.

**Fix.** It records the certificate that the handshake presents.

**Test.** `TestConnectionIsKeptIfTheCertificateIsReplacedBeforeItsHandshake`.

**Cost.** None.

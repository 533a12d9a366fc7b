# Concurrent member requests replaced the TLS authority

Bug 292. A model tester found it: after two first `member request` commands at once, `member install` often refused the response.

Cause: each command created and saved a key without the lock of the directory.

Fix: the command holds that lock.

Test: `TestRequestUsesTheAuthorityThatAConcurrentCommandCreates`. Cost: none.

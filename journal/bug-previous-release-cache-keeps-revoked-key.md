# Open bug: previous-release-cache-keeps-revoked-key

Bug 36. A model tester found it. It is open, and no fix has been tried.

Behind a v0.2.0 or standard cache, a key that the federation revoked stays `valid` until its member acts.

The expected-failure test is [its script](../knownissues/scripts/previous-release-cache-keeps-revoked-key).

# A locator with trailing spaces was refused

Bug 253. A model tester found it: a locator that is copied from a terminal or a mail has spaces at its line ends, and the error did not name them.

Cause: `ParseTAL` removed them from the URIs only, not from the empty line and the key. Fix: it removes them from every line first.

Test: `TestTAL`. Cost: none.

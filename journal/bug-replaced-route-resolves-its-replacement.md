# Open bug 385: a replaced route resolves its replacement

A model tester found it in the fix of bug 366. A route whose new next hop only its own prefix covers is advertised once, and then withdrawn.

**Cause.** The next hop is resolved when its path is stored, before the table knows which prefixes that path will replace. The next resolution corrects it.

**Not tried.** Passing the replaced prefixes to the resolution. The fix of bug 366 stays: that bug withdrew usable routes, whereas this one adds an UPDATE
before a withdrawal that is due anyway.

The expected-failure test is [its script](../knownissues/scripts/replaced-route-resolves-its-replacement).

# A takeover rolled a router to a key of its former ASN

Bug 112, found by a model tester.

**How it showed.** The standby's file had the router's earlier `asn`. After the takeover the router stopped signing, and the CA
had no alarm.

**Cause.** The file overrode the ASN in the member record.

**Fix.** After a takeover or restore each router keeps its recorded ASN until a reload or restart, like the ROAs, and
`router_asn_differs` names it.

**Options.** An alarm at the standby alone would not keep the key. The address is not inherited, because two hosts may reach a
router at different ones.

**Test.** `TestRouterKeepsItsASNFromATakeoverUntilAReload`.

**Cost.** One new alarm.
